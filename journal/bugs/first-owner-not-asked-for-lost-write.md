# The owner before a promotion was released without being asked for a lost write

**Found by** an independent test of the quorum and the failover reports.

**Symptom.** A mirror's promotion preceded a region's failover. A lost block that was corrupt on the promoted owner stayed corrupt, and the running first owner discarded its intact copy.
A first owner that was down for `rebuild_delay` also discarded its list, although both holders had lost their disks.

**Cause.** `listArchiveStores` and the handling of absent holders knew `old_mirror`, but not `fallback_mirrors`.

**Fix.** A copy asks the fallback mirrors for corrupt blocks, and keeps those that it has not asked as absent holders. The report takes their list if no other remains.

**Regression.** A copy with a corrupt block then [waited for a fallback mirror that was down](dead-mirror-blocks-second-copy.md).

**Tests.** `TestFirstOwnerRepairsPromotedMirrorsLostWrite` and `TestAbsentFirstOwnerKeepsLostWrites`.
