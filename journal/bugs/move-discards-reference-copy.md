# A failback or a takeover discarded the reference copy

**Found by** an independent test of [the late reference copy](late-reference-copy-discarded.md).

**How it showed.** An uncompared standby with wrong blocks took over, and a node that was filled from it replaced the absent former owner. Then `region failback` ran just after the former owner's start, or the new owner's node failed for 8 s. The only good copy was freed, `volume verify` passed, and `status` had no warning.

**Cause.** Any new owner in the reference's region was taken for the former mirror, which has the reference's blocks. No planned move waited for the reference.

**Fix.** In `coordinator/reference_copy.go`:
- A planned move to another node of the reference's region waits, and `status` names the node.
- If a node failure promotes a standby that has matched the uncompared owner, the reference stays retired until the volume has returned. It is then compared as the standby.

**Failed attempt.** The second rule alone passed in the simulation and failed with real processes. The former owner started before the volume's return and became the mirror, which holds no copy with `local_copies` 1. It is now no candidate for the mirror until the return.

**Cost.** Such a move, including an evacuation, waits until the former owner is started or drained.

**Second fix.** A move to the third region and another failover still gave the copy up, since each rule protected one role in one region. Those rules are replaced:
- The record never drops the reference. `dropFollower`, which every path uses, only retires it. Rebalancing does not vacate it.
- Its node frees none of its blocks, as a witness or as a mirror.
- Only a match, its own promotion, a drain or the loss of its store ends the reference. A new owner in its region no longer does.
- It is compared in the role of its region: as the mirror beside the owner, and otherwise as the standby. `volume promote --force` selects it in both roles.
- Each new owner is compared with every other copy.

After `volume promote --force` to the former mirror, a differing copy is now repaired only once the reference has returned or is drained. A reference in the owner's failure domain cannot be the mirror, so it waits uncompared until the volume moves.

**Tests.** `TestFailbackKeepsTheReferenceCopyOfAnAbsentNode`, `TestDrainOfAbsentReferenceNodeUnblocksFailback` and `TestStandbyTakeoverKeepsTheReferenceCopyOfAnAbsentNode` fail without the first fix. `TestRegionFailoverKeepsTheReferenceCopyOfAnAbsentNode`, `TestMoveToTheThirdRegionKeepsTheReferenceCopyOfAnAbsentNode` and `TestReferenceCopyIsNotReleasedAsAWitness` fail without the second.
