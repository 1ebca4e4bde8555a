# A slow or silent interim standby delayed a failover

**Found by** an independent test of [the uncounted interim standby](dead-interim-standby-blocks-failover.md).

**How it showed.** With a network delay of 700 ms at that node, a volume had not failed over after 130 s. With the node paused after its seal, 810 of 2,000 volumes still waited after 123 s.

**Cause.** A recovery preferred the interim standby until a read failed, and each group waited for its own failure.

**Fix.** Reads from the interim standby are hedged (`transfer/hedge.go`). If one takes 100 ms, the witness receives a request of the same size. If that reply arrives first, the waiting groups continue from the witness, as do those that start in the next 5 s. A request's size now follows the rate of the node that serves it, instead of the idle witness's.

**Rejected.** A timeout or a minimum rate cannot tell which of the two sources is slower.

**Cost.** One duplicate request at a time for each interim standby. A group that has changed to the witness does not change back.

**Tests.** `TestFailoverBypassesASilentInterimStandby` fails without the fix. On real processes, the failover with the 700 ms delay took 13 s, and that of 1,000 volumes with the paused node 16 s instead of 91 s.

**Untested lead.** If the interim standby's sealed log ends after the witness's, and the fork includes those writes, their read has no fallback.
