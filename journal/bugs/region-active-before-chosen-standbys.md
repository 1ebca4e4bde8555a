# A returned region was active before its standbys had their data

- **Found by:** an independent test of long outages.
- **How it showed:** a region returned after `rebuild_delay`, got only witnesses, and was `active` within a second. Every volume that named it with `--standby` then became `degraded` for a whole copy, with a `full_copy_count` that was one too low.
- **Cause:** the standby moved only to an active region, and a region waited only for the standbys that it had. The count took only a full witness for a copy, but a former standby is a plain witness that still has one.
- **Fix:** the standby returns to a `resyncing` region, which then waits for it as for any other. The region also waits between the witness's arrival and that exchange. The owner reports the number of a witness whose copy the standby lacks, and the count follows a replica's number through an exchange of roles.
- **What the region does not wait for:** a copy that fits on none of its nodes, a substitute that is paused for space, and an owner that has not reached the witness once that node has been healthy for `node_timeout`. An earlier attempt had no such bound, and [one cut link](home-change-replaces-standby.md) kept the region `resyncing` for good.
- **Two waits that the first fix left unbounded,** both found by an independent test:
  - The substitute was up and unfinished, but cut off from the owner. The region waited for the standby, and the standby for the substitute, so the group had no remote copy. Such a substitute now counts as one that is down. The test is the owner's contact, not `isUnreachable`, which is also true for a slow node that makes progress.
  - The copy fitted when the standby returned, and the volume then outgrew the node. The roles are now exchanged again, which also ends `degraded`. Not counting that standby as pending was rejected: the region would be `active` with an incomplete, uncompared standby. A guard by `CanStoreCopy` was useless, since that is false for every paused node.
- **An owner without a lease:** the region did not wait for a group that was not served, although the new witness was about to grant the lease. It became `active` in the plan that added that witness, in one of two runs with the substitute cut off. Such a group is now awaited until the region's node is stable. Changing only the wait for the exchange of roles did not help, since the witness had not arrived yet.
- **Rejected:** completing the copy on a full witness before the exchange. The volume would stay `protected`, but such a copy has a lower space limit and is evicted first, so a standby could fail to return to a node that has room for it.
- **Wrong guess:** that `hasFormerStandby` describes the witness's copy. It is false until the new, empty standby has confirmed the start of its second range, so the count fell for one poll.
- **Cost:** a failback begins only after these copies, which it would have competed with.
- **Tests:** `TestReturnedRegionHasItsStandbyBeforeItIsActive`, `TestReturnedRegionDoesNotWaitForStandbyBehindCutLink`, `TestStandbyReturnsWhileUnfinishedSubstituteIsCutOff`, `TestReturningStandbyWithoutSpaceGivesItsRoleBack`, `TestReturnedRegionWaitsForStandbyOfOwnerWithoutLease`.
