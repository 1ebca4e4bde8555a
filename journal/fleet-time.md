# Where the fleet's time goes

## Questions, written before the runs
1. The whole fleet carried 60% of its burst, and a quarter with the same load for each node 79 to 91%. Is that the machines, or the number of a node's peers? The same 48 machines run as one fleet, and as four quarters at once.
2. What do the machines and the writes wait for at full size, with `guaranteed_bandwidth` and with the defaults, which the fleet has never run?
3. How long does the loss of a node and of a region take in that burst?

One machine cannot answer them: 48 nodes at this rate need 192 cores, and share one disk there. A quarter has a fifth of the peers, which is the first question.

## Method
The machines, links and load are those of [docs/reference/performance.md](../docs/reference/performance.md#separate-machines): 48 storage machines with 4 shared cores, TLS, stores 69% full, and every read verified. The generators offer 296,400 blocks/s, and fio the rest. A run is 40 s of that load, or 80 s after the changes, and then 60 s of three times as much. `scripts/fleet report` prints every figure.

A generator skips what exceeds 2 s of backlog. So a machine's time is the offered blocks of its volumes, divided by the rate at which they were carried. The waits are `epochvol_write_wait_seconds_total`.

The limit for the burst's 53.4 million blocks is the highest of three bounds:

| Bound | Seconds | Counted as |
|---|---|---|
| CPU | 37 | The node's [floor](cpu.md) of 40 µs a block, plus the 78 µs that the network's tunnel took on the machines that carried their whole share, on 171 unstolen cores. With those nodes' real 80 µs it is 49 s |
| Disk | 21 | 23 KB a block at 1.25 GB/s, the mean of 256 KiB writes with syncs on all 48 disks at once. The disks ranged from 0.04 to 2.5 GB/s, and from 12,000 to 110,000 random requests/s |
| **Network** | **41** | A block crosses a machine's interface 5.85 times. Bare TCP on all of the load's paths at once moved about 158,000 blocks/s in and out of the mean machine, on a later set of machines. Four machines sent at most 32,000, where the burst needs 51,000 |

## Before: 1c16ad01
One run of each, on the same machines. The last six rows are means of the first 90% of the machines.

| | Guarantee of 51MB: steady | Burst | Defaults: steady | Burst |
|---|---|---|---|---|
| Carried: all; the hot volumes | 100.0%; 82% | **60.7%**; 5% | 98.3%; 67% | **61.2%**; 5% |
| The work took, s; the limit | 40 | **99; 41** | 41 | **98; 41** |
| Half / 90% / last machine done, s | 40 / 40 / 55 | 90 / 155 / 278 | 40 / 40 / 68 | 93 / 151 / 274 |
| Commit p50 / p99 of the median second, ms | 23 / 1,016 | 1,045 / 15,204 | 29 / 2,851 | 918 / 15,139 |
| Three bare TCP round trips; a raw sync: p50 / p99, ms | 12 / 195; 0.6 / 11 | 20 / 155; 1.2 / 73 | 13 / 206; 0.7 / 20 | 23 / 205; 1.3 / 40 |
| Worst lag, s | 4.4 | **8.6** | 0.9 | 1.7 |
| CPU, %: node; other, mostly the tunnel; stolen; idle | 26; 32; 9; 32 | 34; 31; 11; 24 | 28; 29; 16; 28 | 35; 32; 13; 21 |
| Node µs a block | 167 | 111 | 172 | 113 |
| Sent, MB/s | 88 | 162 | 80 | 157 |
| Disk busy, %; requests/s | 42; 6,100 | 60; 11,500 | 47; 7,400 | 60; 14,700 |
| A store's commit; a mirror's round trip, ms | 2.5; 10 | 10; 35 | 3.2; 14 | 12; 43 |
| Waiting writes on a node | 69 | 1,716 | 191 | 1,711 |

| Writes wait for, in the burst | With the guarantee | Defaults |
|---|---|---|
| Other regions: `loss_window`, `standby_pace`, `unconfirmed_log` | 39% | 51% |
| The owner's collector: `store_space` | 31% | 19% |
| Their turn, or room in the commit | 20% | 17% |
| The disk's commit, the mirror and the rest | 10% | 13% |

A quarter of the CPU time is idle while 1,700 writes wait on each node. The machines mostly wait for each other.

### Why the last were last

| Node | Done, s | Volumes | Steal | Cause |
|---|---|---|---|---|
| east-12 | 278 | 117 | 45% | A slower machine that got the volumes of emptied peers. Its collector caused 66% of its waits |
| east-10 | 187 | 70 | 9% | A hot volume, and its collector |
| west-5 | 161 | 104 | 7% | Its collector caused 67% of its waits |
| north-13 | 158 | 42 | 1% | A hot volume, which waited for its followers on a machine that was a third idle |
| east-15 | 155 | 121 | 31% | As east-12 |

Disks stalled for 1 to 15 s, often several at once. That gave 15 slow verdicts in seven minutes, so seven nodes owned few or no volumes in the burst, and others 120 instead of 83. The handovers waited for the stalled disks: the last volume of such an incident was writable after 13 to 36 s. The lag of 8.6 s followed one of them. The simulation later showed two ways in which such a lag was reported falsely, and these logs fit one of them.

### Why a quarter carried more
Wrong guess: that a node of the whole fleet has five times the peers, and sends that many more messages. Placement gives it 8 mirrors and 8 remote followers, and it sends 4% more packets than a quarter's node.

The same machines then ran as four quarters at once. They carried 67.8, 55.3, 66.2 and 62.6%, or **63.0% together, against the whole fleet's 60.7%**. They had 4, 8, 3 and 1 slow verdicts. So the size of the cluster explains about 2 points, which is within the noise. The rest is the machines: a raw sync's p99 in the burst was 25 to 85 ms, against 8 ms on the quarter that carried 91%, and the mean steal was twice as high. That 75 busy machines share their hosts' disks is the likely cause, and cannot be seen from inside.

### Faults in the burst
One run with the defaults. `check` found no violation.

| Fault | Volumes | Last volume writable, s | Why the last |
|---|---|---|---|
| A node is killed, and restarts after 20 s | 44 | **32.6** | A fetch waited for a node with a stalled disk |
| Another region is cut off and killed 35 s later, with the active controller | 1,333 | **55.2**; 962 had a new owner after 12.3 | Four survivors had stalled disks meanwhile |

The failover lost 3,194 acknowledged writes, and reported them. The worst lag was 10.1 s, after handovers from stalled disks.

## Questions after the changes, written before the runs
4. What does the whole fleet carry now, what does each change gain by itself, and what is the next wait? A quarter alone gets better machines, whose disks do not stall, so it would not show the waits above.

## After: 939a50fb
One run of each, on another set of machines, **whose disks hardly stalled**. So the old binary ran on them too, afterwards, and began with the balance that the new one had left. That column is the fair comparison. The first tables are not: their machines were worse.

| Burst | 1c16ad01, guarantee | 939a50fb, guarantee | 939a50fb, defaults | The same at depth 512 |
|---|---|---|---|---|
| Steady load carried: all; the hot volumes | 99.3%; 79% | 100.4%; 95% | 100.4%; 97% | 100.1%; 101% |
| Burst carried: all; the hot volumes | **75.7%**; 9% | **81.1%**; 8% | **77.1%**; 6% | 78.5%; 28% |
| The work took, s; the limit | 79; 41 | 74; 41 | 78; 41 | 76; 41 |
| Half / 90% / last machine done, s | 73 / 102 / 157 | 67 / 90 / 119 | 70 / 96 / 118 | 65 / 113 / 133 |
| Steady commit p50 / p99, ms | 24 / 183 | 16 / 77 | 21 / 132 | 23 / 162 |
| Commit p50 / p99 in the burst, ms | 178 / 9,765 | 326 / 8,356 | 348 / 9,372 | 461 / 20,054 |
| Three bare TCP round trips; a raw sync: p50 / p99, ms | 19 / 172; 0.9 / 13 | 18 / 167; 0.8 / 14 | 18 / 151; 0.8 / 14 | 20 / 238; 0.8 / 14 |
| Worst lag, s | 1.3 | 0.8 | 0.9 | 1.1 |
| CPU, %: node; other; stolen; idle | 35; 36; 9; 19 | 36; 35; 11; 19 | 35; 35; 9; 20 | 36; 36; 10; 18 |
| Node µs a block | 95 | 92 | 95 | 94 |
| Sent, MB/s | 196 | 213 | 198 | 200 |
| Disk busy, %; requests/s | 50; 17,900 | 55; 14,000 | 56; 15,400 | 55; 15,700 |
| A store's commit; a mirror's round trip, ms | 8; 37 | 7; 60 | 6; 56 | 7; 80 |
| Waits for other regions | 24% or more | 46% | 44% | 18% |
| For the owner's collector | 23% | 2% or less | 1% or less | 1% or less |
| For the mirror | 12% | 26% | 22% | 4% |
| For a turn, or room in the commit | 29% | 18% | 23% | 73% |
| Slow verdicts; volumes' outages | 0; 4 | 0; 1,118 | 1; 1,829 | 0; 614 |

Figures above 100% are the variance of the offered load. The last machines with the guarantee were the four with a hot volume, at 93 to 119 s. The next had 29% steal and 117 volumes, and needed 90 s.

**The gain on equal machines is about 5 points, from one pair of runs,** and the last machine's time against the median's fell from 2.2 to 1.8. Whether the new code keeps more of its rate while disks stall was not measured, since such machines cannot be ordered.

**The cost is the handovers.** Shedding moved about 1,100 volumes in the 150 s, also under the steady load. Their longest outage was 4.3 s, and the burst's median commit nearly doubled. Shedding's own gain was not isolated: placement is state, so it cannot be switched within a load.

### Each change by itself
A build with run-time switches carried three times the load for five or six minutes, and turned one change off in every window of 10 s, in shuffled order. Shedding was off. A figure is the mean of the last 7 s of three windows, and of six for the first row. A window varies by about 2 points.

| Turned off | At 976e0a4e, % | At e60a0781, % |
|---|---|---|
| Nothing | 71.5 (69.8 to 73.2) | 82.6 (80.4 to 84.7) |
| [Windows that cover late followers](late-followers.md) | 69.9 | 81.1 |
| The hedge for a late standby | 71.9 | |
| The mirror's echo before a throttled reply, which closes a gap of the loss window | 72.7 | |
| [Collection beside the index](collector-burst.md); with the loan too | 71.2 | 82.8 |
| [Urgent callbacks](hot-volume.md) | **75.3** | 82.0 |
| Larger commits; the early send to the mirror | 73.3; 72.9 | 81.8 for both |
| All three of the engine | | 80.2 |
| The [store's](store-requests.md) and the [messages'](peer-messages.md) savings | 70.5, at 107 µs against 104 | |
| Turned on: niceness -10 for disk work | 69.5 | |
| Turned on: compression between regions; also for the mirror | | 79.9; 83.0 |

**No single change gains more than the noise.** Removing one wait moves the writes to the next: without the collector's changes `store_space` is 10% of the waits again, and the rate is the same.

Wrong guesses:
- That batches should pass the engine's backlog. They made the commits smaller and doubled the mirror's round trip, and cost 4 points. afd55a65 undid that, and b11d2f35 the larger window for mirrors. The two columns ran on the same machines and differ by those commits, a few others and ten minutes.
- That compression would free the tunnel's cores. It frees at most 3 points of CPU, and the node takes most of them.
- That BBR slows the mirror's connection. With CUBIC in one region during the second column, that region's rate and round trip were like the others'.

The first attempt at these runs hung half of the nodes: the collector's new tasks could [spin on the engine's loop](bugs/collector-spawns-tasks-without-end.md).

### Faults in the burst
The same plan as before, with the defaults. `check` found no violation, and the failover lost and reported 738 acknowledged writes.

| Fault | Volumes | Last volume writable, s |
|---|---|---|
| A node is killed, and restarts after 20 s | 68 | 5.3 |
| Another region is cut off and killed 35 s later, with the active controller | 1,333 | **17.0** |

One survivor was declared slow during the failover, and its last volume was writable after 17.9 s. **Four volumes of the killed node reported a lag of up to 5.3 s.** Later runs showed that [such reports were false](bugs/false-breach-after-crash-in-burst.md).

Part of the gain over 32.6 and 55.2 s is the machines. Another part is that the generators' scrapes of `/metrics` had saturated the controller's loop, in every earlier run of a whole fleet too.

## What stands in the way

| Target | Result | What stands in the way |
|---|---|---|
| 99.9% of the steady load | Met for 80 s | The hot volumes get 95 to 97% |
| 99% of the burst | 81% | CPU. The node takes 92 µs a block and the tunnel about 90, which is 57 s on 171 unstolen cores. Even the machines with the most waiting writes show 13 to 19% idle, so that time seems unusable. Without it the burst takes 70 s. With the node at its floor it would fit on the mean machine, but not on the slowest |
| The last machine at 1.1 times the median | 1.8 | The hot volumes. With 32 requests in flight, the round trips alone [allow 48%](hot-volume.md#the-limit) of their burst. At depth 512 they got 28%. A slow machine also keeps its mirrors and standbys, which are two thirds of its stored blocks |
| 60 µs a block | 92 | The profile is flat: system calls 26%, copies 10%, AES 9%, the collector 11%, the index 6% and the engine's loop 16%, before the changes |
| 99% behind late followers | Met at 200 ms, and at 400 ms if all are late | [95%](late-followers.md) with one standby and both witnesses 400 ms late |
| Commit p99 of 5 ms from idle with a guarantee | 18 to 37 ms | Not traced. The slowest 1% of the writes spend about 2 ms each in the commit's queue, in the commit and on the mirror, which sums to more than the target |

## One machine
Three alternating runs of `scripts/benchmark mix` on an otherwise idle machine with 32 cores, on tmpfs. No difference exceeds the spread.

| | 77829a80 | 38b5fa99 |
|---|---|---|
| Commit p99 at 100,000 blocks/s from idle, ms | 311, 313, 313 | 293, 324, 367 |
| With a guarantee | 10, 25, 33 | 18, 37, 32 |
| Server CPU a block at that rate, µs | 105, 99, 100 | 103, 95, 99 |
| Saturated, thousands of blocks/s | 201, 202, 209 | 191, 217, 206 |
| Server CPU a block then, µs | 84, 85, 83 | 83, 78, 82 |
