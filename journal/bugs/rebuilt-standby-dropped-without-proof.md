# A rebuilt standby was dropped although the former one might be lost

**Found by** the review of [a node's discards](../node-discards.md), which left it as an exception.

**Symptom.** A region was lost with its disks, and its standbys were rebuilt. A node that reached 94% dropped such a copy, which was the volume's last remote one.

**Cause.** The eviction took the unreachable former standby for present.

**Fix.** `canDiscard` refuses a rebuilt standby that has a range from sequence 0. An incomplete first copy has none and protects nothing, so it can still give way. The simulation's exemption for optional copies is deleted.

**What went wrong.** The first version cleared the optional part once the copy was complete. That part also keeps the owner from releasing a former standby that returns, which would then need a whole copy.

**Cost.** At the documented size, none. Below it, the copies that fit take space which the logs of the other volumes then lack. In a real cluster of 70% fill without mirrors, each node rebuilt four of eight copies. Overwriting 4 of each volume's 9 MiB then gave `ENOSPC` for the last MiB of the eight volumes without a copy: 8 of 96 writes, and none before the fix.

| Option | Result |
|---|---|
| Evict only for overwrites | Rejected. It has no proof either |
| Rebuild only if every remaining log fits at its full size | Rejected. Such a cluster would rebuild nothing, and so have fewer copies than with the bug |
| **Keep a complete copy** | Chosen. The eviction only postponed the refusal, since a log can grow to its volume's size |

**Tests.** `TestCompleteRebuiltCopyIsKeptWhileTheFormerStandbyIsUnreachable`. The scenarios of evictions now interrupt the rebuild. `TestRebuildAfterRegionLossLeavesSpaceForOverwrites` required the eviction, and became `TestRebuiltStandbysStayOnNodesBelowTheDocumentedSize`.
