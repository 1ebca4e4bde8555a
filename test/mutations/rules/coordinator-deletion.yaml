- name: deletion-skips-owner
  rule: A deletion waits until the owner has applied it or is sealed
  test: TestDeletionFencesOwnerThatHearsNoController
  edits:
    - file: internal/coordinator/deletion/fence.go
      old: "\t\tc.fenceOwners(task, fences)\n"
      new: ""
- name: deletion-skips-lease-wait
  rule: A deletion waits until the leases without its seal have expired
  test: TestDeletionWaitsForLeaseOfOwner
  edits:
    - file: internal/coordinator/deletion/fence.go
      old: "if leaseRemaining == 0 {"
      new: "if leaseRemaining >= 0 {"
- name: deletion-skips-unreachable-follower
  rule: Without its owner, a deletion needs the seal of every remote follower
  test: TestDeletionWithoutOwnerWaitsForTheSealOfTheWitness
  edits:
    - file: internal/coordinator/deletion/fence.go
      old: "case !clusterstate.IsRemote(follower):"
      new: "case !clusterstate.IsRemote(follower) || !n.IsReachable(c.GetTime()):"
- name: deletion-skips-readers
  rule: A deletion waits for the read lease of each node that lacks it
  test: TestDeletionFencesDrillOnFormerStandby
  edits:
    - file: internal/coordinator/deletion/fence.go
      old: "c.GetTime() + wire.ReadLeaseWait"
      new: "c.GetTime()"
- name: deletion-forgets-dropped-nodes
  rule: A new coordinator assumes that any node may hold a read lease
  test: TestDeletionFencesDrillOnFormerStandby
  edits:
    - file: internal/coordinator/deletion/fence.go
      old: "c.GetTime()-c.SnapshotTime < wire.ReadLeaseWait"
      new: "false"
- name: removed-node-keeps-read-lease
  rule: A node is removed only once it serves no snapshot or drill
  test: TestDeletionFencesDrillOnFormerStandby
  edits:
    - file: internal/coordinator/deletion/read_lease.go
      old: ">= wire.ReadLeaseWait"
      new: ">= 0"
- name: stale-coordinator-grants-read-lease
  rule: A read lease follows a linearizable read of the quorum
  test: TestStaleCoordinatorGrantsNoReadLease
  edits:
    - file: internal/coordinator/deletion/read_lease.go
      old: "c.AwaitCurrentCache(task) != nil || "
      new: ""
- name: fence-covers-later-takeover
  rule: A fence covers only the attachments of the record that it began with
  test: TestSeeds
  edits:
    - file: internal/coordinator/deletion/fence.go
      old: "wire.GetAttachmentVersion(f.Record.Volumes)"
      new: "wire.GetAttachmentVersion(next.Volumes)"
- name: deletion-in-one-region
  rule: A deletion commits once two regions store its mark
  test: TestDeletionWaitsForSecondRegion
  edits:
    - file: internal/coordinator/deletion/fence.go
      old: "len(regions) >= 2"
      new: "len(regions) >= 1"
