# A clone and a snapshot of an uncompared owner kept no doubt

**Found by** a review of the design, and shown by an independent test of its leads. The difference between the copies was injected.

**Symptom.** A standby with one differing block was promoted before its comparison. The former owner returned and repaired the volume, whose export name changed.
A clone from that period kept the wrong block, and was `protected` without a report. A snapshot returned other data under the same name, and its dirty bitmap was clean, so incremental backups kept the wrong block too.

**Cause.** Only the source's volumes carried the doubt, as a reference copy and a generation. A clone excluded uncompared followers as bases, but not the owner.

**Fix.**

- A group with a reference copy is no source of a clone. The Kubernetes driver does not start or resume a restore from its snapshots either.
- Every result of the comparison but a match passes through `settlePendingReports`, which now replaces the ID of each snapshot. That ends its export name, a host's attachment, and the backup recipe's chain.
  Such a snapshot is no base of a dirty bitmap, because a bitmap names its base without the ID.
- The first ID stays in `original_id`. A VolumeSnapshot's handle has that one, so it can still be restored and deleted.

**Options.**

| Option | Why not |
|---|---|
| Give the clone a reference of its own | The reference is a replica of another group, and its deletion would need the clone's consent |
| Serve no snapshot of an uncompared owner | No backup would be possible while the former owner is down, which is when one is most needed |
| Replace the IDs at the promotion | A region's loss during another's resynchronization would force full backups of every volume, although the copies nearly always match |

As with the volume itself, a snapshot's name is unchanged between the promotion and the comparison. The report is `open` meanwhile, and the listing has `is_uncompared`.

**Cost.** No clone until the former owner has returned or is abandoned, and one full backup unless it matches.

**Tests.** `TestUncomparedOwnerIsClonedOnlyAfterItHasMatched`, `TestEachChangeOfDivergentContentReplacesSnapshotIDs`, `TestBasesAreTheEarlierSnapshotsOfTheVolume` and `TestSnapshotHandleOutlastsAChangeOfTheID`.

**The scripts that showed it** now end with status 2, a timeout of their setup. They wait for the uncompared standby to take over, which it [no longer does by itself](uncompared-standby-takes-over-silently.md). With `volume promote` added at that step, both pass on real processes: the clone is refused, and so is the snapshot's former export name.
