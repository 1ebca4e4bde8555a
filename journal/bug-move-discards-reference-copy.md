# A failback or a takeover discarded the reference copy

**Found by** an independent test of [the late reference copy](bug-late-reference-copy-discarded.md).

**How it showed.** An uncompared standby with wrong blocks took over, and a node that was filled from it replaced the absent former owner. Then `region failback` ran just after the former owner's start, or the new owner's node failed for 8 s. The only good copy was freed, `volume verify` passed, and `status` had no warning.

**Cause.** Any new owner in the reference's region was taken for the former mirror, which has the reference's blocks. No planned move waited for the reference.

**Fix.** In `coordinator/reference_copy.go`:
- A planned move to another node of the reference's region waits, and `status` names the node.
- If a node failure promotes a standby that has matched the uncompared owner, the reference stays retired until the volume has returned. It is then compared as the standby.

**Failed attempt.** The second rule alone passed in the simulation and failed with real processes. The former owner started before the volume's return and became the mirror, which holds no copy with `local_copies` 1. It is now no candidate for the mirror until the return.

**Cost.** Such a move, including an evacuation, waits until the former owner is started or drained. Until the volume's return, a region of two nodes has no mirror for it.

**Not done.** The reference is still given up by a move to the third region, and by a failover into its region that no automatic return follows or whose standby is uncompared. That needs the comparison of a copy that is neither standby nor mirror, which was not tried. `TestRegionFailoverKeepsTheReferenceCopyOfAnAbsentNode` is expected to fail.

**Tests.** `TestFailbackKeepsTheReferenceCopyOfAnAbsentNode`, `TestDrainOfAbsentReferenceNodeUnblocksFailback` and `TestStandbyTakeoverKeepsTheReferenceCopyOfAnAbsentNode` fail without the fix.
