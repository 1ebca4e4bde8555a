# A returned region was active before its standbys had their data

- **Found by:** an independent test of long outages.
- **How it showed:** a region returned after `rebuild_delay`, got only witnesses, and was `active` within a second. Every volume that named it with `--standby` then became `degraded` for a whole copy, with a `full_copy_count` that was one too low.
- **Cause:** the standby moved only to an active region, and a region waited only for the standbys that it had. The count took only a full witness for a copy, but a former standby is a plain witness that still has one.
- **Fix:** the standby returns to a `resyncing` region, which then waits for it as for any other. The region also waits between the witness's arrival and that exchange. The owner reports the number of a witness whose copy the standby lacks, and the count follows a replica's number through an exchange of roles.
- **What the region does not wait for:** a copy that fits on none of its nodes, a substitute that is paused for space, and an owner that has not reached the witness once that node has been healthy for `node_timeout`. An earlier attempt had no such bound, and [one cut link](home-change-replaces-standby.md) kept the region `resyncing` for good.
- **Rejected:** completing the copy on a full witness before the exchange. The volume would stay `protected`, but such a copy has a lower space limit and is evicted first, so a standby could fail to return to a node that has room for it.
- **Wrong guess:** that `hasFormerStandby` describes the witness's copy. It is false until the new, empty standby has confirmed the start of its second range, so the count fell for one poll.
- **Cost:** a failback begins only after these copies, which it would have competed with.
- **Tests:** `TestReturnedRegionHasItsStandbyBeforeItIsActive`, `TestReturnedRegionDoesNotWaitForStandbyBehindCutLink`.
