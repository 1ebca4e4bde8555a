# A rebuilt standby was dropped although the former one might be lost

**Found by** the review of [a node's discards](../node-discards.md), which left it as an exception.

**Symptom.** A region was lost with its disks, and its standbys were rebuilt. A node that reached 94% dropped such a copy, which was the volume's last remote one.

**Cause.** The eviction took the unreachable former standby for present. No proof of that disk is available during the outage.

**Fix.** `canDiscard` refuses a rebuilt standby that has a range from sequence 0. An incomplete first copy has none and protects nothing, so it can still give way. The simulation's exemption for optional copies is deleted.

That alone was commit 427dfa1c, which was reverted because overwrites got `ENOSPC`. The eviction had hidden two other mistakes:

| Case | Cause | Fix |
|---|---|---|
| Real processes at a fill of 70% without mirrors, below the documented size. 8 of 96 overwrites failed, on volumes whose copy had not fitted | A witness's log stopped at 91%, to leave space for the growth of standbys and owners. But it is the region's only version of those blocks | Beside rebuilt copies, overwrites may take the log to 97%. Growth gives way instead. None of the 96 fails |
| The documented size with two slow disks, in the simulation. 3 of 36 seeds refused an overwrite | A slow standby's leases came late, so its witness on the other node got a second log. Those logs took 10 to 12% of that node, and with them the margin of its own overwrites | A full witness gets no log while the standby of its region holds a lease, for up to 30 s |

With both, none of those 36 seeds fails. Two others of them had [left a copy waiting for space](paused-copy-keeps-its-role.md).

| Other option | Result |
|---|---|
| Evict only for overwrites | It has no proof either |
| Rebuild only if every remaining log fits at its full size | Not built. A cluster below the documented size would rebuild nothing, and so have fewer copies than with the bug |
| Let the rebalancing move complete rebuilt copies | It changed neither failure |
| Clear the copy's optional part once it is complete | The owner would release a former standby that returns, which would then need a whole copy |

**Wrong guess.** The first attempt concluded that logs and copies must move between a region's nodes. A trace of each node's bytes by role showed that they were evenly placed.

**Cost.** New data gets `ENOSPC` beside a copy that used to be dropped. Writers wait up to 30 s instead of 2 s for a stalled standby whose witness is full.

Below the documented size, overwrites can still fail. A region then has less space than the written data, so overwriting all of it cannot fit with or without the copies. They make it fail sooner: the logs get the space between the copies, which are planned up to 88 or 90%, and 97%. With the eviction they got all space up to 91%.

**Tests.** `TestCompleteRebuiltCopyIsKeptWhileTheFormerStandbyIsUnreachable`, `TestOverwritesUseTheSpaceOfGrowthBesideARebuiltCopy` and `TestFullWitnessGetsNoLogBesideALateStandby` each fail without their part. `TestRebuildAfterRegionLossLeavesSpaceForOverwrites` passes unchanged on real processes. The scenarios of evictions now interrupt the rebuild.
