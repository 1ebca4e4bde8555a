# A full standby never caught up on missed overwrites

**Found by** a test of full nodes, as a known issue. An independent test reproduced it with one restart, and a review of the design found the cause.

**How it showed.** A volume grew until `ENOSPC`, and its standby restarted during overwrites. The volume stayed `degraded`, and its overwrites failed once they had filled the witness.

**Cause.** A standby overwrote its old state only if the node would then be below 94%. That is also where growth stops, so a node that growth had filled never qualified, although the catch-up added no block. A rebuilt standby never did so at all.

**Fix.** A catch-up is admitted once, on its net result, with the measurement of a recovery's fetch. It then uses the margin of overwrites, as the live log does. This replaces the sums over shrinking replicas, the priority of unpinned ones, and two exceptions for transient bytes.

- The admission covers only the holes that were measured, and starts once their trims are applied.
- The owner's answer that reachable followers hold the holes follows the measurement, which can take long.
- Above 97% each piece frees its older versions before the next, since the margin is also the loss window's reserve.
- A refused admission is repeated, also on an unpinned replica, after 2 s or ten times the measurement's duration.
- A rebuilt standby with unpinned ranges is not evicted, since no relay could read what would remain. Nor is one whose catch-up has not been refused: both versions would reach the eviction's limit before the catch-up's.

**Cost.** A full standby has no state of its own during each catch-up, where it used to keep an outdated one. If the volume grows meanwhile, the catch-up stops in that state until there is space. A standby near its limit reads the index entries of its holes for each attempt.

**Test.** `TestFullStandbyCatchesUpOnMissedOverwrites`, `TestFullStandbyCatchesUpUnderContinuousOverwrites` and `TestFullRebuiltStandbyCatchesUpInPlace` fail without the fix. `TestFullStandbyKeepsItsStateWhileTheWitnessIsDown` covers the proof. `stallUnpinnedStandby` now stops a catch-up by growth, since other data no longer does.
