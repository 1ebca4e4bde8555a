# A rebuilt standby is dropped although the former one may be lost

**Found by** the review of [a node's discards](../node-discards.md), which left it as an exception. It is still open.

**Symptom.** A region is lost with its disks, and its standbys are rebuilt. A node that reaches 94% drops such a copy, which is the volume's last remote one.

**Cause.** The eviction takes the unreachable former standby for present. No proof of that disk is available during the outage.

**Failed attempt.** Commit 427dfa1c kept every complete rebuilt copy, and evicted only incomplete ones. It was reverted, because the eviction is also what corrects an uneven or excessive rebuild:

| Case | With the attempt |
|---|---|
| Real processes at a fill of 70% without mirrors, below the documented size | 8 of 96 overwrites got `ENOSPC`, all on volumes whose copy had not fitted. None did before |
| The documented size with two slow disks, in the simulation | Of 12 seeds, one refused an overwrite, and one left 4 volumes without a remote copy for good. With the eviction, none of 11 did either, and one dropped a complete copy |

Letting the rebalancing move complete rebuilt copies changed neither failure. A first version that cleared the copy's optional part would also have let the owner release the returning former standby.

| Other option | Result |
|---|---|
| Evict only for overwrites | It has no proof either |
| Rebuild only if every remaining log fits at its full size | Not built. A cluster below the documented size would rebuild nothing, and so have fewer copies than with the bug |

A fix must first move the witnesses' logs and the copies between a region's nodes, so that the documented size needs no eviction. Below that size, it is a choice between the copy and the other volumes' overwrites.

**Test.** `TestCompleteRebuiltCopyIsKeptWhileTheFormerStandbyIsUnreachable` is expected to fail.
