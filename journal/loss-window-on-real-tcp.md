# The loss window on real TCP

## Problem
With 33 MB/s of load, a fall of both links to 2 MB/s and then the region's loss cost writes that were 5.21 s old
([node-failures-on-separate-machines.md](node-failures-on-separate-machines.md)). The hedge of [link-states.md](link-states.md) then raised the lag to 6.3 s.

That case now has a worst lag of 3.26 s. One case still broke the window: a fall of the only link to a sixteenth, at a round trip of 80 ms. [node-backlog-limit.md](node-backlog-limit.md) has its later fix.

## Method
- Three clusters ran side by side, each with nine storage machines and a generator. They were virtual machines of 3 or 4 cores on shared hosts, whose speeds can differ by a factor of two.
- The database mix ran on 100 volumes, with BBR and without TLS. Round trips from east were 40 and 60 ms, with 0.1% loss.
- The network is a user-space tunnel with an MTU of 60,000 bytes. After a fall, each node sends only about 11 such packets a second to a region. An MTU of 1,500 was not tested.
- The second link fell about 0.12 s after the first. Falls were 23 to 30 s apart.
- Each node of east was sampled: its metrics every 100 ms, and `ss` every 400 ms. A fall's figure is the highest `epochvol_lag_seconds` of the three.

| Case | Load | Fault |
|---|---|---|
| Both | 33 MB/s, with standbys in both regions | Both links fall to 2 MB/s, an eighth of their load |
| Only | 33 MB/s to west, with north unreachable | That link falls to 2 MB/s, a sixteenth |
| Cut | 24 MB/s to west, on links of 25 and 2 MB/s | The fast link loses every packet |

## Causes
| What the samples showed | Change |
|---|---|
| Each region received the backlog of both. With the hedge, a node's sockets held 6.7 MB for about 3.3 MB of exposed writes. | 1. A witness's copy waits while its region is late with writes of about that age for its own standbys. A late link loses the hedge's allowance of 1.5 MiB. |
| Links without exposed bytes kept 0.2 to 0.7 MB in flight beside the late one. They yielded only to writes that were not sent yet. | 2. Links also yield to old writes in flight. |
| The minimum budget added up. Each link counted the others' unused budgets as cover, and reached 1.0 to 1.5 MB. | 3. A late link has only what the node's exposed bytes leave of the minimum. |
| A slow session counted as stalled after 2 s, and was reopened. The new one needed about 3 s for its first bytes. Resent chunks took up to a quarter of the link. | 4. Any acknowledged byte of a late stripe is progress. Such a session is not reopened, and does not count as silent. |
| One session delivered nothing for 2 s while its neighbours filled the queue. It was reopened, and they stopped yielding. | 5. That progress counts for all sessions to the region. |
| A window that an earlier burst had opened let unacknowledged writes of 1 MiB into the sockets: 4.9 MB on a node with a budget of about 2.5. | 6. Beside an exposed write, a link holds at most 260 ms of its present rate. |
| A link exposed 2 MB just after a burst, probably from its peak rate. | 7. The borrowed budget is removed. |
| In the 0.12 s between the two falls, the hedge put over 2 MB into the second link's sockets. Three links exposed a write of 1 MiB each. | 8. Copies take only half of a timely link's budget if its region has standbys. Rule 3 also applies beyond half of the minimum. |

Worst lag of each fall, in s. Each row includes the kept ones above it.

| Version | Both | Only, 40 ms | Only, 80 ms | Cut |
|---|---|---|---|---|
| 8da6f1f | 3.99, **5.42** | | | |
| 619ab46, with the hedge | **6.30** | | | |
| 1 and 2 | 3.84, 4.40 | **5.94, 6.98** | | 4.20, **5.36** |
| 3 and 4 | | 3.25, 3.44, **5.00** | | 3.31, 3.53, **7.03** |
| 5 | | | 4.21, **5.07, 5.10, 6.81** | 3.35, 3.57, 4.33, 4.66 |
| Not kept: a budget of 200 ms (without 5 at 40 ms) | | 2.72, 3.37, 4.06 | 3.12, **5.63, 5.83, 7.20** | |
| 6 | 2.50, 3.21, 4.31, 4.40 | | 3.61, 4.53, **5.05, 5.30** | 2.91, 3.13, 3.23, 3.50 |
| 7 | 12 falls: 2.67 to 4.85, **5.17, 5.20** | | | |
| **8** | 12 falls: 2.45 to 3.26 | 3.21, 3.70, 4.06, 4.36 | 4.24, 4.45, **5.38, 6.85** | 2.36, 3.19, 3.35, 3.94 |

Most links returned after 6 or 7 s, so figures near 7 s are lower bounds. The rows have few falls: version 6 looked safe in four, and version 7 failed in two of twelve.

East lost power about 5.6 s after three of those twelve falls:

| Version | Lost writes | Oldest, s |
|---|---|---|
| 7 | 0, 0, 10 | **5.21** |
| 8 | 0, 0, 23 | 1.95 |

`check` found no other violation. The generator stayed behind the slow links, so five of the six runs timed out before their final read of every sector.

Wrong guess: that a shorter budget was the remedy. It does not limit unacknowledged bytes in flight or the minimum, and 200 ms throttled 72 to 100% of the light writes beside bulk load in the model at 80 ms.

## What remains
At 80 ms a batch is late only after 160 ms or more. In the samples of versions 5 and 6, a node then held 2.5 to 2.8 MB, which take about 4 s at its share of the link. One retransmission timeout adds up to 1 s.
The two breaches of version 8 were not traced. Not tried: one limit for all bytes in flight to a region, and an earlier detection of the fall.

## Cost
| | 619ab46 | Version 8 |
|---|---|---|
| Commit p99 at 8,000 blocks/s with 80 and 60 ms, one run of 30 s on the same machines, ms | 59 | 92 |
| The same on a second cluster | 93 | 257, including the moves after a `disk_slow` verdict |
| Throttled writes of the mix in `flow/packet_loss_test.go`, at 80 ms | 0.04% | 0.72% |

That verdict came without a fault, at commits of 8.9 ms. The third cluster still had a limit of 2 MB/s by mistake, so its runs do not count.
`scripts/benchmark loss` was not repeated. Neither was the stall from a silent standby on a node with standbys in both regions, which rule 8 probably lengthens.

## `check` without a failure time
It counted from each volume's last acknowledgement, which is seconds before the failure if the volume is throttled. A history cannot tell the two apart.
It now gives a range up to the first sign of the new epoch. For the run that lost 5.21 s it printed `0.046..15.950` and `undecided`.

## A client in TCP's backoff
One connection had stalled for 103 s. The product's NBD client and the processes' own connections now set `TCP_RTO_MAX_MS` to 1 s when they dial, within a region too.
A test reads the option back; the stall itself was not reproduced. It needs Linux 6.15.
Accepted NBD connections are unchanged, because the limit also ends a silent connection after about 15 s, and other clients may not reconnect.
