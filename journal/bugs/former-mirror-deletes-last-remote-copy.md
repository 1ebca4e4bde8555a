# After a failover, the former mirror deletes the last remote copy

**Found by** a review of the design, and an independent test of its leads.

**Symptom.** A volume was served away from its home region. That region failed, and the owner's disk with it. When the region returned, the former mirror deleted its intact copy, and the volume was `exposed`. A second region's loss during the new copy left only an empty volume. A volume in its home region showed the same after `volume update --home`, `--local-copies 1` or a drain of the mirror's node.

**Cause.** `CanRemove` accepted every full mirror, because "the owner has the same ranges in the same region". Only an optimization for the failback kept a former mirror.

**Fix.** A replica outside the owner's region goes only once the standby replaces it, whatever its role. [One rule](../discarding-copies.md) now covers every action.

**Tests.** `TestFormerMirrorKeepsTheLastRemoteCopy`, `TestCanRemove`, and the simulation's check of every discard. The first fix let such a copy block a full node, which the two tests `TestFullNodeGivesUpAFormerMirror...` cover.

**Cost.** A former mirror keeps its space, and a drain of its node waits, until the standby is complete and compared, or [standbys need the space](former-mirror-freed-before-comparison.md). During a region's outage that includes `rebuild_delay`. With one local copy, a failover or a switchover needs one more commit for each group, which removes the mirror.
