# Hidden snapshots, and snapshots and drills that changed

**Found by** independent tests of backups and of the commands.

| Symptom | Cause | Fix |
|---|---|---|
| Snapshots whose volumes were all deleted were not listed, and blocked new ones | A volume's deletion left them in the record | The deletion drops them, and the planner drops those of earlier releases |
| A resize after a snapshot's marker changed the snapshot's size | The size was read at the marker's confirmation, because a resize could also precede the marker | A resize waits while a snapshot is pending, so the size at the request is the size at the marker |
| A resize changed an open drill | The export used the present record | The drill keeps the record of its opening |
| After a switchover `drill` ended, and its copy stayed readable for 28 s | Renewals and the close went to the present standby | They name the drill's node |

Letting the owner report its sizes at the marker would not have delayed a resize. But a mirror that takes over has only the marker, so the sizes would have had to enter the log's format.

**Cost.** While no other region can confirm a pending snapshot, `volume resize` retries and then fails. The original case for the resize holds the confirmation back with a partition, so it can no longer be set up.

**Tests.** `TestSnapshotEndsWithItsLastVolume`, `TestLaterResizeDoesNotChangePendingSnapshot`, `TestDrillKeepsTheVolumesAndSizesOfItsOpening` and `TestDrillStaysOnItsNodeAfterSwitchover` failed without the fix. The other two original cases pass on real processes.
