# A restart without a mirror's report exceeded the loss window

**Found by** an independent test of the core, on real processes. One volume wrote 16 MB/s, the links fell to 1/15, and 12 more volumes began to write. The owner restarted, and the loss of its region took writes of 6 to 9 s. That needed one node in each region, no mirror, or a stopped or restarted one. The new variants of the simulation's sweep then showed lags of 9 to 10 s, and four further causes.

| Cause | Fix | Worst simulated lag before it |
|---|---|---|
| Only the mirror's memory knew where the held replies begin. A restarted owner sent its whole log, up to 750 ms of the old rate, in equal shares | The owner stores that limit with its commits, and answers no unconfirmed write beyond it | 10.1 s |
| Both followers fetched every tail, although each link's budget covers only the writes that it has admitted. This also broke the window **beside a healthy mirror**, if the standbys were in both other regions, or a hedge had used the witness's budget | A tail goes first to the follower whose budget has admitted the group's last early reply. A new owner's streams follow the same rule | Over 5 s after a plain kill, and 7.4 s after a restart |
| A node's registration closed the sessions on which it was serving its tails | It verifies the peer's incarnation, and keeps the session | 5.8 s |
| A restarted mirror's offer erased the follower's copy of the report | An offer without a report erases nothing. The mirror stores the report of an absent owner | 10.0 s |
| An unregistered node's repeated offers queued behind its records, so their replies looked absent | A follower's read counts as its reply | 9.4 s |

The worst lag of the sweep is now 4.95 s, after a restart of both nodes. A simulated restart takes 0.3 s. Without a mirror, nothing can leave during a longer one, so the downtime adds to the lag.

**Tests.** `TestLossWindowHoldsThroughEachInterruptionWithoutAMirrorsReport`, and three new loads of `TestLossWindowHoldsThroughEachInterruptionOfTheOwner`. Both fail without the fixes. The simulated SIGTERM did not exceed the window before the fix, and only the real one did. The independent test's script passed once each with SIGKILL, SIGTERM and a restarted mirror.

| Rejected option | Reason |
|---|---|
| An unconfirmed log no larger than the budget | The link's window and the owner's commit need more, so the link would idle |
| The stored limit only without a mirror | A mirror can stop or restart at any time, and each transition would need a rule |
| A stored limit that no reply waits for | An outdated one delays an answered write by 4 s |
| A node's exposure on all links within one budget | It would halve the throughput of a node with standbys in two regions |
| The two followers fetch in opposite orders | It needs no report, but the nodes of one region share a link, and would have to agree on their order |

**Cost.** An early reply that has waited for the budget also waits for one commit, beside the mirror's echo. If the first follower fails together with the owner, the other gets the tail 0.3 to 0.8 s later. A link below the documented bounds delayed it by 4 s, which was [a regression](slow-standby-link-withholds-tail.md).

Without a mirror, that cost was below the noise of three alternating runs of 4 s. They had one node in each region, three busy cores, stores in memory and a link of 20 MB/s at 40 ms. A slow disk was not measured.

| | Before | After |
|---|---|---|
| Light load alone, commit p50, ms | 0.85, 0.71, 0.76 | 0.84, 0.71, 0.69 |
| Light load beside bulk, p50, ms | 0.70, 0.90, 1.12 | 0.85, 0.80, 0.66 |
| Its p99, ms | 578, 301, 344 | 210, 508, 397 |
| Bulk of 32 KiB writes before compression, MB/s | 27.3, 33.4, 34.0 | 31.8, 32.6, 31.4 |
