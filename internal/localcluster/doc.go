package localcluster

// # Commands
//
// `up` needs `--dir`. The others default to the directory of the selected configuration file. A
// `TARGET` is a node (`east-1`), a controller (`east-controller`), or a region, which stands for
// its nodes and its controller.
//
// Command: effect
//   - `up`: Creates the cluster, or reopens it on the same ports and starts or resumes what is not
//     running. Returns when every node is up, except behind a partition. If it fails, it kills what
//     it started.
//   - `down`: SIGTERM, and SIGKILL after 10 s. The data stays.
//   - `status [--json]`: Processes, clocks, links and the bytes that each link has delivered.
//   - `kill TARGET...`: SIGKILL. Returns when the processes have exited.
//   - `start TARGET...`: Launches stopped processes, and does not wait until they are ready.
//   - `bootstrap TARGET...`: `start`, with `--bootstrap` for wiped controllers. Name all three to
//     form an empty quorum for `quorum rebuild`.
//   - `pause TARGET...`, `resume TARGET...`: SIGSTOP and SIGCONT.
//   - `wipe TARGET...`: Kills the processes, empties their data directories and leaves them
//     stopped. After `start`, a wiped controller rejoins by itself if the other two have a quorum.
//   - `partition REGION [REGION]`: Cuts a region off from both others, or cuts one link. Partitions
//     accumulate.
//   - `heal`: Ends every partition.
//   - `link REGION REGION [--rtt R] [--loss PERCENT] [--bandwidth 100MB]`: Changes the given
//     conditions, also for open connections. `--bandwidth 0` removes the limit.
//   - `clock TARGET [--offset 30s] [--rate 0.9]`: Changes the given values; a process follows
//     within 100 ms. The offset moves wall time only. The rate scales wall and monotonic time, and
//     monotonic time never jumps. etcd's own timers are not affected.
//   - `slow TARGET [--disk-factor 10] [--disk-iops 60] [--disk-hung]`: Makes each read, write and
//     sync of a node take that many times as long, limits their rate, or lets none finish. Each
//     `slow` replaces the node's previous one, so `slow TARGET` alone restores full speed.
//   - `slow TARGET [--delay 50ms] [--isolated]`: Adds the delay to each round trip to another node,
//     or holds back all traffic with nodes and controllers. NBD clients are not affected.
//   - `slow TARGET --cpu 10 [--cpu-period 100ms]`: Lets the process run for that percentage of each
//     period. It uses SIGSTOP and SIGCONT, so it also ends a `pause`. `--cpu 2 --cpu-period 5s`
//     runs a node for 0.1 s in every 5 s.
//
// Partitions, links, clocks and slowdowns persist across `start`, `down` and `up`.
//
// A later `up` applies `--rtt`, `--loss` and `--owner-pid`, and after `down` also `--index-memory`
// and `--guaranteed-bandwidth`. It refuses a different value of any other flag.

// # Files, processes and ports
//
// The directory holds `cluster.yaml`, `data/NAME`, `logs/NAME.log`, and the state of the emulation.
// Deleting it kills the cluster. A process is identified by its PID, start time and boot ID, so a
// reused PID is never signalled.
//
// Ports are on `127.0.0.1`, from 10240 up and outside `net.ipv4.ip_local_port_range`. While a
// cluster is up, no other local cluster takes its ports, even those of a killed process. The
// emulated WAN, and without `--tls` the cluster itself, accept any user of the machine.
