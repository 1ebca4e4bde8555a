# A disk loss just after a failover needed `--force`

**Found by** the simulation ([simulation.md](../simulation.md#limits-that-the-simulation-showed)).

**Symptom.** The owner dies while only its mirror has an unanswered write. The mirror has no full copy, so the standby fetches that write and takes over.
It then loses its disk before a follower is complete. The first owner returns with every acknowledged write, and recovery still waits for `volume promote --force`.

**Cause.** The new epoch's floor is its fork, which includes the fetched write. No surviving replica has that write.

**Failed attempt.** Starting the epoch at the floor of a mirror's promotion breaks the simulation's rule that an epoch in another region has its fork as its floor:
the directed scenario and 1 of 300 seeds failed. The rule was kept.

**Fix.** The mirror had the write in memory, and dropped it because the new record no longer named it. It now stays as a retired source until the standby is complete,
and moves its tail to its store when it adopts that record. The floor is unchanged, since the new owner may have served the write to a reader.

**Cost.** The tail takes space on the mirror's node until then. If the mirror also crashes before it adopts the record, the write exists nowhere, and `--force` is still needed.

**Tests.** `TestDiskLossAfterFailoverThroughMirrorNeedsNoForce` failed before the fix. `TestDiskLossAfterMirrorPromotionNeedsNoForce` covers a mirror with a full copy.
