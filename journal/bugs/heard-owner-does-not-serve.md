# An owner that was heard and did not serve was never replaced

**Found by** independent tests of client histories, of field faults, of replicas and of the core.

**How it showed.** No write was answered for as long as the fault lasted if an owner or its region got no lease in time, dropped full-size packets, crashed after each start, or had a hung disk without a commit. A volume also returned, about 60 times in 130 s, to a node that reached neither of its remote followers.

**Cause.** Every failure detector used the time since any message of a lease session.

**Fix.** The detectors stay, and the silence that they read now means "could not serve" (`replication/heartbeat.go`, `coordinator/crash_loops.go`).

- A request counts only if its sender holds the receiver's lease. A session's first grant gets 5 s instead of 2 s if the peer is heard.
- A request has 9 KiB of padding at the start of a session, every 20 s, and once for each stall of the log.
- A stalled probe is a stalled disk.
- After three processes in a row that ran for under 5 s, the node is silent since the loop began.
- An owner that its own followers have not heard for `node_timeout` is lost for that group.
- A handover needs a destination that a remote follower hears. A promotion restarts the old owner's 30 s of health, and is dated from the group's followers.

| Real processes, one run each | Before | After |
|---|---|---|
| Round trip of 800 ms after a cut of 3 s | Over 130 s | 5 s, no failover |
| Owner delayed by 2.5 s | Over 58 s | A write within 8 s |
| Full-size packets dropped | 70 of 70 s | 4.4 s |
| Owner cut off from its followers | 105 of 130 s | 2.6 s, one epoch |
| Crash loop | No move in 130 s | A move after 20 s in two runs, on a loaded machine |

**Cost.** About 0.5 KB/s for each lease session. A region that gets no lease from either other region for `region_timeout` now fails over, with a reported loss.

The takeover from a crash loop still waited for the fourth start. [A later fix](late-takeovers.md) shortens it.

**The fleet model.** Its mirrors send heartbeats only to partners, so the drain's test adds the others. With them in every test, `TestLostNodeIsRebuiltByManyNodes` gives one node 0.22 of the mirrors' rebuild, above its limit of 0.20, before and after this fix. That test keeps its original model.

**Tests.** `TestOwnerThatIsHeardAndCannotServeIsReplaced`, `TestRegionThatIsHeardAndCannotServeFailsOver` and `TestVolumeDoesNotReturnToNodeWithoutPathToItsFollowers`. Each case fails without the fix, except a single owner's hung idle disk, which its slow verdict revealed.

**What an independent test of the fix found.** Read load alone counted as a hung disk: at a queue depth of 4,096 on 300 IOPS, the probe waited over 2 s behind the reads, and a healthy region failed over twice in 45 s. The first correction exempted only the probe. A second test of the core then got the same failover with one unrelated volume being written, since a node commits its peers' positions. Now no read starts while a commit or a probe has waited for 1 s, and the disk is hung only if no read has completed for 1 s either. That also keeps reads from hiding a disk whose writes hang. `TestDiskThatCompletesReadsIsNotHung/commits` and `TestCompletingReadsDoNotHideHungProbe` failed before.

That test also restarted an owner behind a firewall that dropped its outbound connections. Its grants still counted as contact, so it got no lease and was never replaced. A grant now says whether the grantor lacks a lease that it needs, and such a grant is no contact for the coordinator. The case "restart without outbound sessions" failed before, for a node and for a region.

**End to end.** `test/e2e/partial_network_faults_test.go` has six faults in network namespaces. All six fail with the binary of a044907.

**Large reads.** A third test got the false failover with eight reads of 32 MiB on 300 IOPS, since only a whole read counted as progress. a044907 fails at 4 MiB. A read now enters the disk's queue 1 MiB at a time, and each part counts. The cost to the speed of large reads was not measured. `TestLargeReadEntersTheDiskQueueInParts` failed before.

**Not a bug: a region with a delay of 2.3 s.** After `epochvol local slow east --delay 2300ms`, fio at depth 1 got 13 writes in 30 s, each in 2.35 s, without an error. That is one round trip to the mirror, which the delay includes. The lease of 3 s still arrives in time, so the region serves, and a slow region is not failed over. `status` shows the round trips, and the slow requests are logged. The volume is `serving`, alternates between `protected` and `degraded`, and has a lag of 0, since another region has each write before its reply.
