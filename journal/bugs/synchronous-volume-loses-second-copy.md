# A full node dropped a synchronous volume's second remote copy

**Found by** a design review of 77829a80.

**Symptom.** Above 88%, the witness gave up its copy. If the standby's node then went down without its disk, flushes succeeded although no other region had the volume. The manual's advice, to keep two remote copies, did not prevent that.

**Cause.** The eviction's proof is the standby at that moment. A synchronous volume needs the copy later, when the standby's state cannot be known.

**Fix.** A synchronous group keeps one copy in each remote region. Four paths could lose it:

| Path | Now |
|---|---|
| The controller's eviction, also of a rebooted witness's retired copy | Only if the copy is incomplete and its node has paused it, or it is in the standby's region |
| Rebalancing moved the witness to a node with room for a standby (88%), where no second copy starts (85%) | The destination must have room for the copy |
| The owner stopped sending the log at 94%, which left a hole | It continues |
| The volume's growth ignored the witness's node | It obeys that node's growth limit, as it does the standby's |

**Cost.** New data of a synchronous volume needs room in three regions, and the node's other volumes reach their limits sooner. The [documented size](../../docs/how-to/size.md) has one copy of all data in each region, so by calculation it has room for every second copy once the mirrors' copies have given way.

**What remains.** A witness that has missed more new data than its node can store [cannot catch up](restarted-witness-drops-synchronous-copy.md), and is dropped. The volume is `degraded`, and [relies on its standby](../data-limits.md#a-flush-with-one-remote-copy).

**Tests.** `test/simulation/permanent_witness_copy_test.go`.
