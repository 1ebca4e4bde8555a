# A full standby gave up its only state for nothing

**Found by** a review of the journal.

**Symptom.** A volume outgrew its standby. After the loss of the home region and of the witness, a forced promotion had the fork 0, although the standby had held a complete older state.

**Cause.** A standby without space unpinned its ranges at once, so that its catch-up would need only the space of the result. It never asked whether that result fits.
If it did not, the standby stayed without a state of its own for as long as it was full.

**Fix.** The owner reports the size of its replica, and the standby unpins only if the result fits below its limit. Replicas that shrink are judged together, since none may free
enough alone. One that grows reserves its growth, and one with a drill stays pinned. While an unpinned replica makes progress, the node's other backfills wait, so that they do not take its space.

**Cost.** A trim that is too small for a catch-up frees nothing on a full standby. A failover to a pinned standby needs room for both versions of the blocks that it missed, and waits
if neither it nor the witness has room. Waiting loses nothing.

**Failed attempt.** A sealed standby [unpinned for its fetch](failover-overwrites-its-standby.md).

**What cannot be fixed.** During a catch-up in place, the standby alone has no state but its snapshots. Suppose that it has room for one version of each block, and that all blocks were overwritten.
The owner keeps no state in between. The first new block then replaces an old one, and neither state is whole until the last has arrived. The only alternative is never to catch up,
which leaves every later write without a full remote copy. A volume that grows during that catch-up can still stop it.

**Tests.** `TestFullStandbyKeepsAStateForAForcedPromotion` gets the fork 0 instead of 11 without the fix. `TestFullStandbyKeepsAStateDuringItsCatchUp` is expected to fail.
The sums over several replicas and the priority have no test of their own.
