# A rebuild blocked a running owner whose remote followers were both absent

**Found by** an independent check of the promises under load. 91abe14 passed.

**How it showed.** East was lost, and a volume in north got both remote followers in west. The quorum was then rebuilt from east and north. The volume stayed blocked, although its owner ran throughout.

**Cause.** Every recovery required the seal of one remote follower. 91abe14 kept a follower in east, and so met that rule by chance.

**A fix that was undone.** 1973bc2d let the seal of the process that had served the epoch suffice after an unforced rebuild. Its argument was that each epoch which has served is stored in two regions, so two whole regions reveal it.

An independent test of that fix got **two owners that both acknowledged writes**, in 4 of 4 runs. A failover had committed an epoch that only the absent region stored. It had not served yet, and began to when that region returned: a lease is granted to a process, whatever records the grantor has.

**Now.** After any rebuild, a recovery needs a follower's seal again. The command names each volume that waits, and the nodes that end the wait. The two rebuilds, with and without that epoch, get the same answers from the two regions, so no rule of the controller alone can serve the volume.

**Left to try.** A node of a rebuilt quorum could refuse leases to a process with an earlier quorum's records, and the recovery could wait until two regions do and their leases have expired. By reading, that would also close a gap that 77829a80 has: a witness that seals, and crashes before it stores the new record, still grants such a lease.

**Cost.** The wait, as in 77829a80.

**Tests.** `test/simulation/rebuild_absent_followers_test.go` has the expected failure, and `TestRunningOwnerWaitsForAFollowerAfterRebuild`.
