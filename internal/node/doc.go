package node

// # The node process
//
// A node locks its data directory, and refuses one that belongs to another node or cluster. On
// SIGTERM it hands its volumes over and exits.
//
// It logs JSON to standard error, and never waits for the reader. It queues up to 4 MiB, drops
// further lines, and later logs their number as `dropped log lines`. Controllers and `attach` do
// the same with their logs.
//
// A node's `control_address` serves `/metrics`, `/metrics/volumes`, `/debug/pprof/` and two health
// checks. `/healthz` answers 200 while the event loop responds. `/readyz` answers 200 once the node
// is healthy and a controller has registered it.
//
// A node compresses the log and the repairs that it sends to other regions, unless
// `replication.compression` or `--compression` is `off`.

// # The scrub
//
// Each node reads all its blocks, snapshots, archives and index pages once in `scrub_period`, and
// repairs corrupt blocks. A pass continues after a restart, and `epochvol_scrub_progress_ratio`
// shows its progress. `epochvol_scrub_overdue` is 1 while a pass has lasted longer than the period.
// Either the node was down for long, and the pass will finish by itself, or its disk is too slow:
// 65 TiB in 14 days need 74 MB/s of random reads. Then raise `scrub_period` or add nodes.
