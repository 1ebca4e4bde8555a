# Fair shares

## Problem
Groups took turns, one write each, and nothing knew about tenants. A tenant with 16 volumes got 16 times the bandwidth of a tenant with one. Beside it, a light volume's commit p99 was over 100 ms.

## Design
One queue, `flow/fairqueue`, orders admission to the commit, each link, the mirrors' copies, disk reads and the loop's large steps. Fair order alone is not enough: work that has left a queue is served in order of arrival, so each stage must also hold little.

- **The commit** holds 2 MiB of owners' writes if two groups wrote in the last 2 s, and otherwise 4 MiB. Half stays free until it starts. That replaces the exception for light groups.
- **A cheap turn precedes an expensive one.** With start tags alone, 16 volumes that became busy together all used their idle credit ahead of a light one.
- **Within a tenant, a request costs at most 128 KiB.** By calculation, a write of 1 MiB would otherwise stop its volume for 11 s among 667 saturating volumes.
- **The overdraft.** In a throttled store, a quarter of the light writes waited 29 ms on average for garbage collection. The owners may now add 2 MiB between turns, if the store has free segments.
- **Guaranteed memory.** A light volume holds about 400 KiB of log at 1,000 writes/s, but was guaranteed 64 KiB on its owner and one record on its mirror. Groups now divide a quarter of the limit.
- **The loop** serves small steps first. One fair queue for all handlers was not built: with several workers it is often empty, so bulk handlers would always return with credit.

## Each change by itself
A 32-core AMD EPYC virtual machine, six stores of 2 GiB on tmpfs, under 30% full, default index memory. The light volume commits 1,000 times a second for 3 s. Each figure is one run of a prototype with one change turned off, so small differences are noise.

| Change | Bulk volumes | p50 / p99 without, ms | With | Bulk MB/s without | With |
|---|---|---|---|---|---|
| Commits of 2 MiB instead of 4 | 1 writer | 2.3 / 19 | 2.7 / 8.0 | 909 | 926 |
| Spare segment files without a pause of 20 ms | 1 writer | 2.7 / 30 | 2.7 / 8.0 | 845 | 926 |
| Mirror window of 1.5 MiB instead of 16 | 1 writer | 2.4 / 8.5 | 2.7 / 8.0 | 905 | 926 |
| Mirror batches of 256 KiB | 1 writer | 2.6 / 7.5 | 2.7 / 8.0 | 947 | 926 |
| All limits of a shared node | 16 writers, 16 readers | 12 / 246 | 6.9 / 76 | 853, 1,899 | 771, 2,143 |
| Small steps first | 1 writer | 3.2 / 7.5 | 2.5 / 7.1 | 1,145 | 975 |
| The same | 16 readers | 1.8 / 4.4 | 1.4 / 4.0 | 3,161 | 3,517 |
| The same | 16 writers, 16 readers | 7.3 / 30 | 6.9 / 76 | 784, 2,085 | 771, 2,143 |
| The overdraft, on a loaded machine | 17 writers | 4.7 / 86 | 4.4 / 15 | 840 | 760 |

The mirror's window was a wrong guess for one writer, where the commit is the bottleneck. With 16 and without the limits, half of the light writes waited 19 ms on average for the mirror.
The loop's order gained less than expected. Afterwards it also started a worker for a late bulk handler. That change, whole records for the mirror and the guaranteed memory were measured only together, below.

Running reads of 2 MiB, 4 MiB and 96 threads gave 1,739, 3,517 and 4,557 MB/s, at a p99 of 3.3, 4.0 and 8.0 ms. 4 MiB cost a third of the read rate below, so the limit is now 8 MiB.

## Result
`TMPDIR=/dev/shm RUN_SECONDS=3 scripts/benchmark fair`, alternating 790855f and this work with reads of 4 MiB. In the first pair of runs, the virtual CPUs waited about 200 s for the host, and in the others 2 to 27 s.

| | Before | After |
|---|---|---|
| Light p99 beside 1 writer and 1 reader, ms | 110, 17, 17 | 65, 13, 11 |
| Their writes, MB/s | 189, 1,018, 886 | 395, 970, 1,090 |
| Their reads | 837, 1,180, 1,136 | 526, 1,127, 1,114 |
| Light p99 beside 16 of each, ms | 840, 136, 108 | 44, 13, 9.2 |
| Their writes, MB/s | 108, 561, 606 | 413, 874, 896 |
| Their reads | 935, 2,997, 3,218 | 598, 1,845, 2,169 |
| Tenants with 1 and 16 volumes, MB/s | 12 / 190, 52 / 821, 69 / 1,109 | 431 / 430, 666 / 667, 692 / 692 |

On the disk, one run of the prototype took the p99 from 31 to 12 ms, and the writer from 442 to 370 MB/s.

## A saturated link
Acknowledged bytes are sent out of turn, and 16 volumes take more of the budget than one. On one link of 100 MB/s with compression, the tenants got 61 / 121, 62 / 121 and 58 / 125 MB/s. A stream with over 4 MiB unsent now gets no reply for an unsent write while several tenants wait: 90 / 91 and 90 / 90. The light p99 was 11 and 12 ms, on a loaded machine.
The rule first seemed to gain nothing, because that measurement had two links.

## A second round on the small write
The same machine and stores, 1,000 commits/s for 2 s. A prototype switched each change in a running cluster, in the order of the table, and recorded the stages of each light write. The first variants of a new cluster were often the slowest, so the table probably overstates the gains.

| Change, by itself | Light p99 beside 1 writer and 1 reader, ms | Bulk writes, MB/s | Light p99 beside 16 of each |
|---|---|---|---|
| None | 26, 8.8, 6.0 | 404, 1,103, 985 | 60, 16 |
| Every second commit may hold only small writes | 21, 7.4, 5.6 | 818, 1,092, 1,005 | |
| A mirror's batch ends before a large record | 9.0, 7.2, 6.0 | 944, 983, 968 | |
| A short step wakes a worker if all are within long steps | 5.3, 7.2, 5.2 | 892, 988, 960 | 188, 21 |
| `io_submit` takes 1 MiB of reads | 12, 7.6, 6.2 | 951, 1,057, 929 | |
| **Those four (chosen)** | 5.8, 6.6, 6.9 | 977, 1,051, 964 | 7.1, 8.3 |
| `GOMAXPROCS` of 16 instead of 8 | 6.6, 6.9, 6.0 | 925, 1,001, 898 | 213, 7.5 |
| The four, 16 processors and 10 workers instead of 5 | 5.3, 6.0, 5.6 | 997, 1,017, 922 | 8.8, 7.2 |
| That with busy polling | 9.5, 6.4 | 884, 851 | |
| That with a mirror window of 4 MiB instead | 8.2, 6.2 | 856, 831 | |

No single gain is clearly beyond the noise. The wakeup is the most consistent: a finished commit used to wait for a worker that was copying megabytes, although another slept. The bound on `io_submit` showed no gain alone, and stayed because only the combination was measured with 16 volumes.
Ten workers raised 16 readers from 2,020 and 2,251 to 3,268 and 3,280 MB/s. They were not adopted, because their cost for the database mix was not measured.

## A follower's space share
Seventeen bulk volumes kept more unconfirmed log than the node's share of a 2 GiB standby, so every write waited for the other region. Beyond half of that share, a group with over 6 MiB unsent now gets no further sequence. The share and the loss window's budget are unchanged.
On one link of a loaded machine, the light median fell from 161 ms to 2.0 to 2.3 ms. With two standbys the share was not reached, and the rule changed nothing.
The first rule limited each group's unconfirmed bytes. A tenant's single volume then had no backlog, and got 39 MB/s beside 138. About 40 bulk volumes would still use up the share of so small a store.

## One share of a region's links
Each tick divides a tenant's share among the links of its heavy streams. Its bytes cost more on each in proportion, and a saturated link sends no unacknowledged bulk beyond its part of the region's bytes in flight. Two links shared 100 MB/s, with compression, on a loaded machine.

| Queue that a limited link may keep | Tenants with 1 / 16 volumes, MB/s |
|---|---|
| No rule | 47 / 122, 48 / 125 |
| 31 ms | 75 / 81, 64 / 72, 65 / 100, 75 / 86, 69 / 69 |
| 31 ms, with compression always on | 89 / 101, 86 / 104 |
| **94 ms (chosen)** | 73 / 105, 82 / 97, 80 / 94, 54 / 110, 72 / 102 |

Automatic compression ends below a queue of 75 ms, so the short queue lost up to a fifth of the total.
The rule may cost light volumes latency. On a quiet machine, with 31 ms, their p99 was 23 ms in a new cluster and 7.0 ms later, and without the rule 4.5 and 4.6 ms.

## Cost for other loads
4dbe7f7 and 7952160 alternated on new stores of 4 GiB on tmpfs, in closed loops of 1.5 to 2 s. Other changes lie between them, and runs so short cannot resolve 5%. No median fell.

| Thousand blocks/s | Before | After |
|---|---|---|
| Database mix, 4,000 volumes | 110, 176, 195 | 105, 198, 205 |
| One volume, large writes | 56, 173, 212 | 159, 185, 198 |
| One volume, small writes | 55, 114, 111 | 124, 118, 127 |

## What remains
- **5 ms is missed.** A small write still waits for the running commit, and on the mirror's session behind 1 MiB. The slowest 2% spend 0.5 to 3.8 ms on the mirror and 0.6 to 2.4 ms in their commit. A session of their own was not built. Dividing a record between commits would change the store's format.
- **pgbench keeps 16 to 25%** of 736 to 879 transactions/s, on the benchmark machine too. A commit's median rises from 0.6 to 2.0 ms, which would explain most of that for four clients. The target needs a lower median, not only a lower p99.
- **Beside a saturated link and a backfill,** three of six runs exceed 10 ms. Their stages were not traced.
- **A late standby throttles light volumes too.** With 16 writers, 193 of 3,500 light writes waited for the loss window, 31 ms on average.
- A follower applies a session's batches in order, so its commit is bounded for each peer, not shared by tenant.
- **Stalled connections of the volume's own tenant** delayed its slowest write by 82 to 145 ms, and its slowest read by 20 to 29 ms, at a load average of 60. The cause is unknown.

## What a small request can wait behind, at e91757d

| Resource | What a small request can wait behind |
|---|---|
| The commit | The running commit, and its own. Each has at most 2 MiB of clients' writes, 2 MiB of mirrors' copies, and about 2 MiB from each node of another region. |
| The link to the mirror | 1.5 MiB, plus two round trips of the link's rate |
| The link to another region | Only a synchronous flush waits for it, behind [one window](../docs/explanation/loss-window.md#admission). |
| Disk reads | 8 MiB of running reads |
| The node's threads | One step of 256 KiB on another connection |
| Garbage collection that is behind | Nothing, for the volume's first 600 KiB during each wait |

Among the volumes of one tenant, a request counts as at most 128 KiB. A connection counts toward the tenant that its volume had when it connected, with or without TLS.
