# A former owner that returned late lost the reference copy

**Found by** an independent test of [the reference copy](uncompared-copy-becomes-reference.md).

**How it showed.** An uncompared standby with wrong blocks took over. The former owner started 45 s after its region. By then its copy was dropped, and a comparison had reset its former mirror, so both good copies were lost.

**Cause.** Another node replaced the absent standby, and the record dropped the retired one like any other. Without a reference, the comparison took the owner for correct.

**Fix.** In `coordinator/reference_copy.go`:
- A retired reference stays in the record. When its node returns, it becomes the standby again through a learner, and is compared.
- If the standby's role has gone to the third region, it returns to the reference too.
- If another node of the reference's region becomes the owner, every copy is compared with that node's. `volume promote --force` therefore also works with the former mirror.

**Cost.** While the former owner is down, no comparison repairs a differing copy, and `status` warns instead. A drain of that node ends this state. A finished replacement is discarded when the node returns.

**Not done.** The reference is still given up without a comparison if its node is drained. A change of the volume's region needed [another fix](move-discards-reference-copy.md).

**Tests.** `TestLateFormerOwnerKeepsTheReferenceCopy` and `TestPromotedFormerMirrorRepairsUncomparedOwner` fail without the fix.
