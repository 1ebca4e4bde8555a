# A disk loss just after a failover needed `--force`

**Found by** the simulation ([simulation.md](../simulation.md#limits-that-the-simulation-showed)).

**Symptom.** The owner dies while only its mirror has an unanswered write. The mirror has no full copy, so the standby fetches that write and takes over.
It then loses its disk before a follower is complete. The first owner returns with every acknowledged write, and recovery still waits for `volume promote --force`.

**Cause.** The new epoch's floor is its fork, which includes the fetched write. No surviving replica has that write.

**Failed attempt.** Starting the epoch at the floor of a mirror's promotion breaks the simulation's rule that an epoch in another region has its fork as its floor:
the directed scenario and 1 of 300 seeds failed. The rule was kept.

**Fix.** The mirror had the write in memory, and dropped it because the new record no longer named it. It now stays as a retired source until the standby is complete,
and moves its tail to its store when it adopts that record. The floor is unchanged, since the new owner may have served the write to a reader.

**Cost.** The tail takes space on the mirror's node until then.

**Tests.** `TestDiskLossAfterFailoverThroughMirrorNeedsNoForce` failed before the fix. `TestDiskLossAfterMirrorPromotionNeedsNoForce` covers a mirror with a full copy.

## The mirror's crash

If the mirror crashed before it adopted that record, the write existed nowhere, and `--force` was still needed. The seal of a recovery that may leave the region now makes the mirror store its tail before it answers, as a handover's does. No fork therefore counts a write that the mirror has only in memory. `TestMirrorCrashAndDiskLossAfterFailoverNeedNoForce` failed before.

The seal already waited for a commit, which now includes the tail. A mirror whose store has no byte left stores nothing, and the recovery continues. Nor is the tail stored if a restart or a move finds only at its seal that the owner's disk was restored.
