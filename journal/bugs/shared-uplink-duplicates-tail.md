# Unconfirmed writes cross a shared uplink twice

**Fixed for an owner that runs or gets SIGTERM,** and [partly for one that stops otherwise](../shared-uplink.md#what-remains). **Found by** the simulation, during [the fix of a withheld tail](../tail-duplicates.md). A shaping proxy later showed it on real processes, which lost writes that were 5.2 s old.

**Symptom.** The links to both other regions have one queue, which falls to 1/16 of the load. Writes then stay in one region for up to 9 s. The first report blamed the owner's failure, but bursts suffice without one.

| Cause, from traces | State |
|---|---|
| A new owner sent its inherited log to the witness once the lag exceeded `witnessLag`. That put 1.7 MB ahead of a standby that had fetched half of the tail | Fixed. That stream waits while the standby's reports of progress meet the deadline (`isTailFetchTimely`) |
| A paused owner's last packet for the standby queued behind other sessions, so the log looked idle, and the seal discarded it 15 ms before its arrival. Its fetch then queued behind the log for the witness, whose session the seal left open | Fixed. A follower that is fetching a primary tail waits for a log that has been idle for up to 1.25 s, within the same `maxSealDelay`. Each seal closes a silent owner's session |
| A live owner's hedge queues up to a whole budget for the witness within 0.5 s of the fall. In one trace, the queue was 6.4 s long. Any answered write that is sent or fetched later waits behind it | Fixed by [a limit for duplicates](../shared-uplink.md) |

The worst lag of one seed, in seconds, with the fault at the fall and 0.5 s later:

| Load and fault | Before | With the first fix |
|---|---|---|
| One volume, restart | 5.8, 6.1 | 2.8, 3.6 |
| Four volumes, restart | 5.8, 5.9 | 3.1, 3.7 |
| Forty volumes, restart | 5.2, 5.3 | 3.4, 4.0 |
| Bursts beside a busy volume, restart | 7.1, 6.1 | 3.2, 6.1 |
| The same, SIGTERM | 9.2, 8.8 | 8.8, 9.0 |
| The same, no fault | 7.6 | 7.7 |

A pause 0.5 s after the fall depends on the order of the last packets. These are 22 runs, 16 with four volumes and 6 with forty:

| Version | Runs above 5 s | Worst |
|---|---|---|
| Without [the limit for contended bursts](restart-of-both-nodes-during-bursts.md) | 5, and one at 5.0 s | 7.8 s |
| With it | 5, with other seeds | 7.8 s |
| And the longer wait | 2 | 7.8 s |
| And each seal closes the session | 1 | 8.2 s |

The first fix costs slack on separate links. With twelve volumes, a restart and a standby at 550 to 650 KB/s, the worst of 12 runs rose from 3.94 to 4.94 s. The fetch must therefore end 0.5 s before the deadline, which gives 4.48 s.

**Failed attempt.** A longer wait on every follower kept the witness's session open for longer, and failed another seed.

**Cost.** A new owner serves once a follower has the fork. If the standby is slow but timely, a faster witness no longer shortens that wait. A paused owner's takeover waits for `maxSealDelay` in more cases.

**Tests.** `TestLossWindowHoldsThroughARestartOnASharedUplink` measured 6.1 s without the first fix. `TestTimelyStandbyKeepsASharedUplinkThroughEachInterruption` fails without the second, with `-all-interruptions`. `TestLossWindowHoldsThroughBurstsOnASharedUplink` measured 7.7 to 10 s without the limit. `TestLossWindowHoldsIfTheOwnerStopsOnASharedUplink` is an expected failure.
