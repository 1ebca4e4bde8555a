# The baseline

The tag `baseline` is commit `182d72ea180945cd8f1a9103b3255aeb5280a273`, the first with a working store, and the first at which `demo` and `bench` pass.
measurements.md compares it with the final commit.

| Command | Machine | Result |
|---|---|---|
| `epochvol demo` | 32-core AMD EPYC virtual machine, shared | Every volume writable 10.8 s after the kill; longest pause of the failback 0.54 s |
| `epochvol bench` (100 volumes, 10,000 blocks/s, 10 s) | The same | Commit p50 5.6 ms, p99 78 ms; lag p99 0.23 s; 512 µs of server CPU a block |
| `epochvol bench --volumes 4000 --rate 100000`, 6 s after 5 s, `GOMAXPROCS=8`, three runs | The same kind, idle | Commit p50 8.8 to 14.1 ms, p99 27 to 50 ms; lag at most 0.12 s; 121 to 131 µs a block; 10.2 KB of disk writes a block |

All on new stores, at round trips of 40, 60 and 80 ms without loss. The commit p99 of 78 ms is one round trip to the standby, which points to
admission holding large writes on a link that had carried little (admission.md).
