# A restart of a nearly full witness dropped a synchronous volume's second copy

**Found by** an independent test of the [fix that keeps that copy](synchronous-volume-loses-second-copy.md).

**How it showed.** The witness's node was at 89%, and was down while the volume overwrote 12 MiB of 218 usable. The controller then evicted the copy, although the result needed no further block.

**Cause.** Only a standby could unpin its ranges, so the witness kept both versions during its catch-up. At 91% its node paused first copies, which the controller took for a stall of this one.

**Fix.**

| Process | Change |
|---|---|
| Witness | It catches up in place as a standby does, while it hears a complete standby. It reports `is_out_of_space` only once the result is known not to fit, or a drill or a clone needs its state |
| Owner | It sends the log and applies the node's growth limit during that catch-up too |
| Controller | It evicts on that report, and not on the node's fill alone |

**Cost.** An unpinned witness has no state of its own until its catch-up ends. Before, it lost the whole copy at that point.

**Tests.** `test/simulation/permanent_witness_catch_up_test.go`.
