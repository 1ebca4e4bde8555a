package loadgen

// # Volumes
//
// It uses the volumes `PREFIX-N`. It overwrites and keeps those that exist, and refuses to start if
// one's first data is not a benchmark's. It creates the others, and deletes them afterwards unless
// `--keep` is set. If another volume takes the name of one during the run, the run fails and leaves
// that volume alone. Progress goes to standard error and the result to standard output. `epochvol
// bench --help` lists every flag.
//
// It attaches each volume exclusively, as a host does, so its connections answer asynchronous
// flushes with the same code as a host's. It has no local proxy, as the Go client has none. With
// `--direct` or more than one connection it takes no attachment, and the owner answers every flush.
// In either case it replaces the attachments of this host's killed run. If no controller answers its
// release at the end, it prints a warning, and the volumes stay attached.

// # Load
//
// The load is an open loop: actions arrive as a Poisson process, and latency counts from the
// intended send time. `--rate` is in blocks per second. A block is 4,096 bytes of write payload, so
// a 512 B write is an eighth of a block and a trim is none. `--depth N` selects a closed loop with
// N actions for each volume instead.
//
// In an open loop on six or more cores, the generator polls its sockets without sleeping, so that
// its own delays stay out of the latencies. That occupies up to three cores.
//
// Volume *i* receives a share of the rate proportional to *i*^-`--skew` (default 0.8). With 4,000
// volumes, the busiest has 4.6%.
//
// A volume has at most 0.25 s of its load in flight (16 to 1,024 actions, or `--max-depth`) and 2 s
// more waiting. Further actions are dropped and counted in `skipped_actions`. If that count is not
// 0, the cluster did not carry the offered rate, and the latencies are lower bounds.
//
// `--working-set` bounds the bytes touched in all volumes together. Each volume gets 1 MiB, and the
// rest is divided as the rate is. It is scattered over the volume in 1 MiB extents. Without
// `--prefill`, reads of sectors that were never written return zeros and cost the server no disk
// read. The generator's memory is 1.6% of the working set, plus its requests.
//
// Each 512 B sector holds a 32 B header (volume, run, write ID, offset), 256 pseudorandom bytes and
// 224 constant bytes. Half of the data is therefore incompressible, and no two sectors are equal.
// With `--incompressible` every byte is pseudorandom, and the header is masked.

// # The database mix
//
// The first eighth of a volume's working set, at most 64 MiB, is a circular log. The rest holds 16
// KiB pages.
//
// Share of actions: action
//   - 30%: Commit: append a record to the log, of 64 B to 2 KiB (80%) or 2 to 32 KiB (20%). The
//     write is rounded outward to 4 KiB (75%) or 512 B (25%), so it rewrites the log's tail. A
//     flush follows its reply (80%), or it has FUA (20%).
//   - 38.5%: Page write: 8 KiB (two thirds) or 16 KiB.
//   - 30%: Page read, of the same sizes and pages.
//   - 0.5%: Write of 128, 256, 512 or 1,024 KiB, anywhere.
//   - 0.5%: Read of the same sizes.
//   - 0.4%: Trim of 16, 32, 64 or 128 KiB, anywhere.
//   - 0.1%: Write-zeroes of the same sizes.
//
// A page's rank is the fourth power of a uniform variate, so 1% of the pages receive 32% of the
// accesses, and 20% receive 67%. An action writes about 2.2 blocks on average, and 300,000 blocks/s
// are about 172,000 NBD requests per second.

// # Other workloads
//
// `random-write`, `random-read` and `commit` (a random write, then a flush) use 4 KiB requests.
// `sequential-write` and `sequential-read` use 1 MiB; they are contiguous only if `--working-set`
// covers the volumes. `--request-size` changes the size. For a workload that only reads, `--rate`
// counts read blocks.

// # Failovers
//
// The generator follows each volume to its new owner. Within a generation, it resends unanswered
// requests. After a generation change it drops them, and a sector that the failover may have
// changed accepts any intact payload until it is rewritten. `epochvol check` verifies those sectors
// exactly.
//
// An error reply from an owner that closes the connection within 1 s is counted in `refusals` and
// does not fail the run. ENOSPC and EINVAL always fail it.

// # Result
//
// The text has one `key value` line for each figure. `--json` has the same figures, and a
// `timeline` with each second's rate, commit p50 and p99, lag, writable volumes, skipped actions
// and `backlog_seconds`, the age of the oldest unfinished action. Percentiles are exact to 1%.
//
// Key: meaning
//   - `blocks_per_second`, `read_blocks_per_second`, `requests_per_second`: Acknowledged after the
//     warmup.
//   - `commit_*`, `write_*`, `read_*`: From the intended send time to the reply; for a commit, to
//     the reply to its flush.
//   - `flush_*`: A commit's flush alone, from the reply to its write.
//   - `lag_*`: One sample for each second: the highest `epochvol_lag_seconds` of any node, scraped
//     every 250 ms.
//   - `recovery_*`: One sample for each outage of a volume: from its last reply, or the disconnect
//     if it was idle, until a write and a flush are acknowledged again. A partitioned owner answers
//     until its lease expires; to count from the fault, subtract its time from `last_recovery_time`
//     in the JSON.
//   - `longest_stall_seconds`: The longest time for which a volume had a write or flush due and
//     acknowledged none.
//   - `server_cores`, `server_cpu_us_per_block`, `server_blocks_per_core_second`: CPU of all nodes
//     and controllers, without the generator and the WAN emulation.
//   - `server_disk_bytes_per_block`, `server_wan_bytes_per_block`: All copies counted.
//   - `server_answered_processes`: Processes whose metrics were readable at the end. The cost of
//     the others is incomplete.
//   - `generator_cores`, `scheduling_delay_*`: The generator's CPU, and how late it started
//     actions. That delay is part of every latency.
//   - `open_reports`: With `--history`: failover reports whose lost writes were not itemized when
//     the run ended.

// # Several machines
//
// Give each machine its own volumes with `--first-index` or `--prefix`, its part of the rate, and
// the same `--start-time`. `scripts/fleet` does that. The `server_*` ratios divide the whole
// cluster's cost by one generator's blocks; `server_blocks_per_second` is the nodes' own count of
// all writes.
