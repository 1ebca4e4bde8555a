# A rebuild blocked a running owner whose remote followers were both absent

**Found by** an independent check of the promises under load. 91abe14 passed.

**How it showed.** East was lost, and a volume in north got both remote followers in west. The quorum was then rebuilt from east and north. The volume stayed blocked, although its owner ran throughout.

**Cause.** Every recovery required the seal of one remote follower. 91abe14 kept a follower in east, and so met that rule by chance.

**A fix that was undone.** 1973bc2d let the seal of the process that had served the epoch suffice after an unforced rebuild. Its argument was that each epoch which has served is stored in two regions, so two whole regions reveal it.

An independent test of that fix got **two owners that both acknowledged writes**, in 4 of 4 runs. A failover had committed an epoch that only the absent region stored. It had not served yet, and began to when that region returned: a lease is granted to a process, whatever records the grantor has.

The two rebuilds, with and without that epoch, get the same answers from the two regions, so no rule of the controller alone can serve the volume.

**Fix.** The rebuild now [fences the nodes that it reads](forgotten-epoch-serves-after-rebuild.md). The seal of the process that has served the epoch suffices under two conditions.

1. Every node of two regions has its records and has accepted the fence. No later epoch has then served, and none ever will. The running process has every write of its epoch, since its disk cannot have been restored. Nothing is assumed of the absent nodes, not even their release.
2. A node outside the owner's region has stored the rebuilt quorum's generation. Without a follower's seal, only the owner's region may store the new epoch. A second rebuild without that region would choose the same number for another history. It now sees the generation, and skips 1,000 epochs for each quorum that the group's replicas have missed.

The recovery waits for no lease, since the missed epoch lacks the confirmation of its fork.

**What still waits,** and is named by the command: a volume after a forced rebuild or beside an answering node of 77829a80, and one whose owner has restarted. Only a follower can show that a restarted owner's disk was not restored, with or without a rebuild.

**Cost.** That of the fence.

**Tests.** `test/simulation/rebuild_absent_followers_test.go`, and `TestRebuildExceedsTheCountersOfAQuorumThatNoHolderHasJoined`.
