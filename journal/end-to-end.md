# End-to-end tests: what they found

`test/e2e` runs each failure on a multi-process cluster, under a recorded load, and checks the history.
By default a test asserts promises and logs times. `-targets` adds the full sizes and the time targets, because
a time measured beside seven other clusters, or on two cores, says nothing about the product.

All figures: one shared 32-core AMD EPYC virtual machine at a load average of 20 to 90, round trips of 40, 60 and 80 ms,
the database workload, nearly empty stores unless stated. Each is one run unless two values are given.

## Overload broke the loss window
At three times a 4 MB/s link, with 8 heavy volumes on two pairs of nodes, the lag reached 10 s. There were several causes,
found by logging each sender's rate, window and credit at every tick. The steps are cumulative.

| Step | Worst lag | Light volume's stall |
|---|---|---|
| Start | 10.0 s | 0.02 s |
| One group could hold the credit of the whole link, and drained it at 1/N of the link. Acknowledged writes older than 250 ms now get 75% of each batch, oldest first | 5.5 s, 6.8 s | 0.06 s, 0.13 s |
| Credit from a 1 s average of the rate. The witness stays active until the standby has been current for 1 s | 4.1 s | 0.01 s |
| Credit of max(1 MiB, 0.5 s) instead of 1 MiB + 0.75 s | 2.6 s | 0.43 s |
| The turns divide only what the overdue writes leave of a batch | 2.9 s | 0.01 s |

The 1 s average was a wrong guess, and is gone again: it hid the cause. At 40 MB/s the estimate for a 20 MB/s share
still climbed to 59 MB/s. One slow stripe holds back every later message, so the peer confirms a whole window at once.
That burst, divided by the window time, gave a larger window and so a larger burst. The estimate now averages over the
latency of the confirmed batch. The lag fell from 3.0 and 3.4 s to 2.4 and 2.7 s at 40 MB/s, and from 4.2 to 3.4 s at 2 MB/s.

At 1 MB/s, which is the documented minimum of 0.5 MB/s for each pair of nodes, the lag was still 5.7 s. A congested link
now gets a minimum credit of 256 KiB instead of 1 MiB, which gave 4.2 s. The minimum window stays at 512 KiB, since a smaller
one would also limit the throughput to a follower with slow commits.

Still open: the target is a lag of 2 s. Under sustained overload the standby passes that at times, the witness takes the log,
and the standby catches up only afterwards. At 1 MB/s a light volume stalled for 1.3 s; at 2 MB/s for 0.2 s.

## Other bugs
| Symptom | Cause and fix |
|---|---|
| A second controller started in a running controller's directory | Only its ports excluded it. It now locks the directory. |
| A resumed backfill showed no estimate | The estimate came with a hole's first piece and was in memory only. It is stored with the hole. |
| `quorum status` showed three voters, and the loss of a region then ended the quorum | A new learner lists itself as a voter until it has applied the entry that added it. It is shown as `waiting` until it has caught up. |
| `volume verify` failed on a `protected` volume after a burst | It refused a standby that was 2 s behind. It waits up to 5 s for one that answers. |

## Tests that were wrong
- `local kill` lets the WAN deliver what is in flight, so a region kill with 400 volumes lost no write and tested no cut. The tests partition the region first.
- With the active controller in the partitioned region, `volume promote` sealed the old owner directly, and the lease decided nothing. The fencing test moves the leadership first.
- The rebuild test killed a second region while a wiped controller was still a learner. That was the product's fault: a region now becomes `active` only once its controllers vote, and the test's extra wait is gone again.
- The overload test verified the standbys while they were still more than 100 MB behind. It first waits until no log goes to a witness.

## Figures with -targets
| Scenario | Load | Result | Target |
|---|---|---|---|
| Region loss | 4,000 volumes, 30,000 blocks/s offered | All writable after 13.0 s and 13.5 s | 15 s |
| Partition, clocks 45 s apart, rates 0.91 and 1.09 | 100 volumes, 5,000 blocks/s | Last answered write after 1.2 s, read after 3.1 s. New epoch after 5.6 s (`promote`) or 9.5 s | In that order |
| Three times a 40 MB/s link | 8 heavy and 2 light volumes, 20 s | Link 98.6% and 98.7% used, lag 2.4 s and 2.7 s, light stall 0.08 s and 0.03 s | 70%, 5 s, 0.5 s |
| Ten times the capacity of three 512 MiB stores, 40% full | 60,000 blocks/s | Files at most 96.5% of the capacity. Resident size 840 to 990 MiB from the second multiple on | Flat |
| The standby's region dies | 100 volumes, 5,000 blocks/s | Stall 0.05 s, synchronous commit 0.23 s, lag 0.10 s (worst of two) | 0.5 s, 2 s, 5 s |
| The link to the standby is cut | The same | Stall 0.20 s, synchronous commit 0.69 s, lag 0.72 s (worst of two) | The same |
| Standby cut off for 30 s, then the home region dies | The same | Writable after 12.3 s (link) and 12.7 s (region), no promise violated | |
| Owner node and disk destroyed | The same, and `attach` | No loss. Pause of 30.3 s, or 4.0 s if the node returns empty | No error |
| Lost writes after a partition | The same, `attach` and a `Device` | 60 and 34 missing. Each client listed exactly those; each report also the unanswered write | Equal |
| Resynchronization | 50 MiB changed twice, of 1,000 MiB | 1.005 times the change, headers included | 1.2 |
| Three rounds of loss and failback | 4,000 volumes, 6,000 blocks/s | Writable after 10.8 to 11.2 s, `active` 6.7 to 11.4 s after the start, pauses of 0.61, 0.82 and 0.93 s | 1 s |
| Switchover; evacuation | 100; 120 volumes | Pauses of 0.72 s; 0.45 s | 1 s |
| Quorum down for 60 s | 120 volumes, 6,000 blocks/s | Longest stall 0.23 s, no failover | No failover |
| 5 s stalls; 2% loss with clock steps of 1 h | The same | No failover, no reconnection | No failover |

The default suite takes 340 s on 32 cores. With the test binary under the race detector, 29 of its tests took 29 minutes
on two cores, summed over four shards. `GOFLAGS=-race` also instruments the servers; six scenarios found no race that way.

## A warning that the test missed
`TestWitnessCoversAndThenReplacesAFullStandby` failed once, at a load average of 95. Its 48 writes and the flush took 28 s, and by then the full standby had been replaced and the warning was gone.
They take 3 to 9 s in 46 other runs under a similar load, so why they were slow is not known. The test now waits for the warning while the writes run.
A stall on the full standby was the suspect, and 76 runs that timed each write found none. In 60 of them 14 busy loops and six clusters shared six cores: the writes took 2.1 to 4.0 s and the flush at most 0.7 s.
Only about six writes are slower, by one round trip each: near the standby's limit, a write is acknowledged once it is confirmed. A slow disk was not tried.

## `exposed` after a cut link
`TestWritesContinueWhenTheLinkToTheStandbyIsCut` failed once, with `-targets` at 7704d66: a volume stayed `exposed` instead of `degraded`, with all its writes confirmed and no lag.
The first guess was a gap between the standby's and the witness's ranges, from the witness's release or the fork's confirmation on the lease session. Reading those paths, the store's ranges and the prefetch found none.

The cause was the rebalancing of witnesses. It moves a few in the first seconds of a load, at about the time of the cut, and decides on a report that can be a second old.
So it replaced a witness as idle that had just begun to confirm. The new witness started at the horizon, and the retired one held the range between.
The owner counted the ranges of a replaced standby, but not those of a replaced witness. The state was wrong and no write was at risk: recovery seals every follower that the record names.

| Experiment | Result |
|---|---|
| 60 runs on real processes, 100 volumes, cut 1 to 3 s after the load starts | Witnesses moved in 28. One run had two `exposed` volumes, both with a moved witness |
| Scenario: cut the link, drain the witness's node, lose the home region | `exposed` before the fix. Now `degraded`, and no write is lost, in 300 seeds |
| 2,500 random seeds that fail on `exposed` in epoch 1 without a lost disk | None reaches this case. In one a retired witness is named again, and is `exposed` until its first confirmation arrives; that remains |

The owner now keeps the last ranges of every remote follower that the record still names, unless its store is lost.
A fresher report would only narrow the race, and a drain replaces a witness with data on purpose, so the rebalancing is unchanged.
Until the standby returns, such a volume's failover needs the retired witness's node too. A retired witness offers nothing to prefetch, so the recovery itself fetches the log since the cut; that time is not measured.
