# A disk loss just after a failover needs `--force` (open)

**Found by** the simulation ([simulation.md](simulation.md#limits-that-the-simulation-showed)).

**Symptom.** The owner dies while only its mirror has an unanswered write. The mirror has no full copy, so the standby fetches that write and takes over.
It then loses its disk before a follower is complete. The first owner returns with every acknowledged write, and recovery still waits for `volume promote --force`.

**Cause.** The new epoch's floor is its fork, which includes the fetched write. No surviving replica has that write.

**Failed attempt.** Starting the epoch at the floor of a mirror's promotion breaks the simulation's rule that an epoch in another region has its fork as its floor:
the directed scenario and 1 of 300 seeds failed. The rule was kept.

**Not tried.** Storing the fetched writes on the witness before the epoch commits.

**Tests.** `TestDiskLossAfterFailoverThroughMirrorNeedsNoForce` is an expected failure. With a full copy on the mirror, the default,
the same faults need no operator: `TestDiskLossAfterMirrorPromotionNeedsNoForce`.
