# Where the fleet's time goes

## Questions, written before the runs
1. The whole fleet carried 60% of its burst, and a quarter with the same load for each node 79 to 91%. Is that the machines, or the number of a node's peers? The same 48 machines run as one fleet, and as four quarters at once.
2. What do the machines and the writes wait for at full size, with `guaranteed_bandwidth` and with the defaults, which the fleet has never run?
3. How long does the loss of a node and of a region take in that burst?

One machine cannot answer them: 48 nodes at this rate need 192 cores, and share one disk there. A quarter has a fifth of the peers, which is the first question.

## Method
The machines, links and load are those of [docs/fleet.md](../docs/fleet.md): 48 storage machines with 4 shared cores, TLS, stores 69% full, and every read verified. The generators offer 296,400 blocks/s, and fio the rest. A run is 40 s of that load, 60 s of three times as much, and 25 s more. `scripts/fleet report` prints every figure.

A generator skips what exceeds 2 s of backlog. So a machine's time is the offered blocks of its volumes, divided by the rate at which they were carried. The waits are `epochvol_write_wait_seconds_total`.

The limit for the burst's 53.4 million blocks is the highest of three bounds:

| Bound | Seconds | Counted as |
|---|---|---|
| **CPU** | **37** | The node's [floor](cpu.md) of 40 µs a block, plus the 78 µs that the network's tunnel took on the machines that carried their whole share, on 171 unstolen cores. With those nodes' real 80 µs it is 49 s |
| Disk | 21 | 23 KB a block at 1.25 GB/s, the mean of 256 KiB writes with syncs on all 48 disks at once. The disks ranged from 0.04 to 2.5 GB/s, and from 12,000 to 110,000 random requests/s |
| Network | 32 | A block crosses a machine's interface 5.85 times, and bare TCP moved 202,000 blocks/s in and out on a quarter's machines |

## Before: 1c16ad01
One run of each, on the same machines. The last six rows are means of the first 90% of the machines.

| | Guarantee of 51MB: steady | Burst | Defaults: steady | Burst |
|---|---|---|---|---|
| Carried: all; the hot volumes | 100.0%; 82% | **60.7%**; 5% | 98.3%; 67% | **61.2%**; 5% |
| The work took, s; the limit | 40 | **99; 37** | 41 | **98; 37** |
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

Disks stalled for 1 to 15 s, often several at once. That gave 15 slow verdicts in seven minutes, so seven nodes owned few or no volumes in the burst, and others 120 instead of 83. The handovers waited for the stalled disks: the last volume of such an incident was writable after 13 to 36 s. The lag of 8.6 s followed one of them.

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
