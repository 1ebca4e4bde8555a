# A compared witness caused endless commits, and kept its region resyncing

**Found by** the simulation's random seeds: seed 9613419 at c1ab2b4f.

**How it showed.** A region was still `resyncing` 2 minutes after the last fault. Meanwhile one group's record got about 1,100 versions with the same content.

**Cause.** A comparison for the standby also included the full witness, whose region was resyncing. In each plan, `markReturningWitnessCopy` listed that witness as unverified, and `clearUnverifiedCopy` removed it again. The record counted as changed, and the coordinator forgets a comparison only in a plan without a change. So this repeated until the region became `active`.

The region waited for a copy of the group's lost writes. That copy succeeded about 300 times, but its result is committed only if the record has not changed meanwhile.

**Fix** (`clearUnverifiedWitness` in `coordinator/unverified_copies.go`). A witness stays listed until a comparison in its active region, as it does if no comparison happens to include it earlier. The match of a reference copy is still stored at once. Standbys and mirrors have no such loop, since only a witness's mark forces a commit.

**Cost.** Such a witness is compared once more.

**Test.** `TestComparedWitnessInResyncingRegionCausesNoRepeatedCommit`. The seed passes too.
