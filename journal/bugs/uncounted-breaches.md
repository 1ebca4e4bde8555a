# Breaches of the loss window went unnoticed

**Found by** independent tests of the core under load.

**Symptom.** Writes 7 s old were lost after a fall from 30 to 0.5 MB/s, after a partition that healed briefly, and in a region without CPU time.
The volume could show `protected`, the count of breaches could stay 0, and the report did not mention the window.

**Cause.** An owner counted a breach only if it outlasted the first second of a lease. The count was only in memory. The protection state ignored the lag.

**Fix.**
- An owner notes a breach at each tick and before each confirmation, with or without a lease. It counts it once it has a lease, which shows that no successor delivered the writes.
- The count and the latest breaches are stored.
- A volume with a lag above 2 s is `degraded`. A controller shows a status for up to 3 s.
- A report has `may_exceed_loss_window`. It needs only the survivors, so it also covers an owner that never counts its breach.

**Cost.** After a pause or partition of over 5 s without a takeover, a breach is counted even if only the confirmation was delayed.

## The loss itself cannot be prevented
Suppose that an owner acknowledges a write at time t, before another region has it. Take two histories that are equal until t. In the first, nothing fails.
In the second, the links carry less than that write from t to t + 6 s, and the region is then destroyed. The owner cannot tell them apart at t, so it acknowledges in both,
and the second loses a write that is 6 s old. Only waiting for the confirmation avoids that, which is synchronous replication.

- **A deep fall.** With B bytes exposed, a fall below B / 5 s is the second history. A smaller budget only moves that bound. One round trip of the load is the least
  that gives local latency, which at 80 ms tolerates a factor of about 60 with no reserve. A budget for 0.5 MB/s would make every load above about 25 MB/s wait for the other region.
- **A partition that heals briefly** is the second history, if the interval carries less than the backlog.
- **A region without CPU time** sends nothing, which the other regions cannot tell from a partition.

**Tests.** `TestBreachBehindAPartitionIsCountedAndSurvivesARestart`, `TestVolumeIsNotProtectedDuringABreach` and `TestReportStatesThatTheLossWindowMayBeExceeded` fail without the fix.
`TestLossWindowHoldsWhenNoLinkCanCarryTheWrites` is expected to fail. The two original scripts still lose 13 and 14 writes that are about 7 s old.
