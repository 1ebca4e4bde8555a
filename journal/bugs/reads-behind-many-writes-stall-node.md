# Reads behind many unanswered writes stalled their node

**Found by** an independent test of other loads with many connections to one volume.

**How it showed.** On a synchronous volume, 500 connections each sent 200 trims with FUA, and 500 others then each sent 200 reads of another range. Another volume of the node had no reply for 30 s, and changed its owner.

**Cause.** A read waits for the overlapping writes that were unanswered at its connection's first request. Each read visited all of those, under the mutex that the answer to every write needs.

**Fix.** A read searches an interval tree. Writes enter it only when a read must search them, so a volume without such reads pays nothing for it. Bounding the visit would instead have made a read wait for writes that it does not overlap.

| On three cores, with the whole cluster and the client, one run each | All replies | Node's CPU time | The other volume's longest write |
|---|---|---|---|
| Before | Over 30 s | 32.8 s | Over 30 s |
| Before, with one trim on each connection | 1.2 s | 1.6 s | 0.09 s |
| After | 4.0 s | 4.3 s | 0.24 s |

**Test.** `TestCostOfAReadIsIndependentOfTheUnansweredWrites` fails without the fix.
