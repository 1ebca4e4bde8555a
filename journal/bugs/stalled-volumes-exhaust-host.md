# Stalled volumes exhausted an attachment host's memory

**Found by** an independent test of the clients.

**Symptom.** `attachment serve` had a cap of 2 GiB and 100 volumes of a killed region, whose clients queued 24 MiB each.
It exited with "out of memory", which also ended a healthy region's volume.

**Cause.** Each proxy had its own NBD server with 512 MiB for requests, and the process had no bound.

**Fix.** The proxies of volumes share one `nbd.SharedBudget`, sized from Go's memory limit as on a node. The owner node takes the tenant's place in
the rule for shares, because its volumes stall together. With an account for each volume, the first requests of some hundred stalled
volumes would together take what the healthy ones need.

**Cost.** The requests of a host's volumes on one node hold about 60% of 512 MiB at most. Beyond that, their clients wait.

**Test.** `TestStalledVolumesShareOneBudgetAndLeaveSomeToOthers` fails without the shared budget.

## Regressions of the fix

An independent test of the fixes found the first on real processes, and the second by reading.

**A paused client was reset.** Sixteen limited volumes had deep queues, and the client of another volume of their node did not read a reply
for 5 s. The node's rule for stalls judged it by the memory of its neighbours. A host now applies only the transfer timeout, so a stopped client
keeps its memory for at least 30 s. `TestPausedClientOfHostIsNotResetForOtherVolumes` failed without the fix. This case and the original one
pass on real processes, in one run each.

**Stalled nodes took the overdraft**, the 32 MiB that admit a request beyond its share, so a healthy node's large request waited for their failover.
A small request (up to 15 MiB without a memory cap) now gets the overdraft only when its node holds nothing or has just answered.
`TestStalledNodesLeaveOverdraftToLargeRequest` failed without the fix.

**Larger requests of stalled nodes still held the overdraft.** No rule for its admission can prevent that, since a node can stall just after it.
An overdraft for each node would leave the memory without a bound. The host now sets another 32 MiB aside (`internal/nbd/server_request_reserve.go`).
Once the overdraft has had no release for 1 s, a waiting large request reads one byte of its volume, and gets that reserve if the read is answered.
That covers any number of nodes that stall together, but not a second failure while its request holds the reserve. The shared memory is 32 MiB smaller.
`TestLargeRequestProceedsBesideLargeStalledRequests` times out without the reserve.

**Limited volumes blocked an unlimited one of their node for 29 s**, found by a later independent test of the clients. The host holds a request's memory
while the node throttles it, so 48 limited volumes filled their node's share. Each pair of limits now has its own account, and a volume below 32 MiB/s
does not get the reserve. The script's slowest read of 8 MiB then took 0.08 s. `TestLimitedVolumesLeaveMemoryToUnlimitedVolumeOfTheirNode` timed out without the fix.

**Stalled volumes with distinct limits then blocked another region's volume for 10 s**, found by the next independent test of the clients. 200 volumes had 200 accounts, and an
idle account's first request leaves no margin. A node's limited volumes now have at most four accounts, by their rate. Since many nodes can still have many accounts,
a request of any size can get the reserve. The cost is that volumes of one class share their memory. The script's slowest read took 0.07 s.
`TestStalledVolumesWithDistinctLimitsLeaveMemoryToOtherNodes` and `TestSmallRequestProceedsBesideManyStalledShares` time out without the fix.

## Stalled clients took the reserve

**Found by** a later independent test of the clients. The clients of 400 volumes each requested 1 MiB and stopped reading. Another volume of their node then waited 28 s for 1 MiB.

**Causes.** The probe showed only that the owner answers, so a stalled client's request got the reserve. The reserve also followed the queue's order, in which
a stalled request of the same node can be first. A fix of these two passed the case only because it read 4 KiB first. Without that read it still took 27 s:
no release had given a small request the overdraft, and an unused overdraft did not count as stalled.

| Option | Outcome |
|---|---|
| Reset stalled clients after 2 s, as a node does | That was the first regression above. Not built |
| Divide the reserve by bytes, or give stalled clients their own account | More stalled clients fill that too. Not built |
| Prefer the newest request | A busy volume's request is as old as the stalled ones. Not built |
| Send the first byte of the reply, and wait until the client has read it | Chosen. The byte does not depend on the result |

`SIOCOUTQ` shows the read on a Unix socket, and `sock_diag` on a local TCP connection. For another network namespace only the acknowledgement is visible, which
excludes a frozen machine but not a stopped process. That case stays open: `TestRequestProceedsBesideStalledRemoteProcesses`.

**Cost.** Only requests that wait for memory pay. A connection is not read until its probed read is answered. A client that stalls after its probe still holds the reserve for 30 s.

**Tests.** `TestRequestProceedsBesideStalledClientsOfItsNode` and `TestSmallRequestProceedsBesideStalledClientsOfItsNode`.

## QEMU's large writes then lost the reserve

**Found by** an independent test of that fix. Beside a paused region, QEMU's write of 32 MiB to a healthy one took over 9 s, and 0.7 s with 77829a80. Beside 50 stalled clients, its 1 MiB took 28 s.

**Cause.** QEMU reads a reply only after it has sent the whole request, and a payload above the socket's buffer cannot be sent before its admission. The fix had taken that for a rare kind of client.

| Option | Outcome |
|---|---|
| Probe no writer | Stalled writers take the reserve again. Not built |
| Accept any payload in the socket | A stopped client has left some there. Not built |
| Count what the client has written to both sockets, read that much, and wait for one more byte | Chosen (`payloadProbe`). It needs no timeout |

The two writes now took 1.1 s and 0.7 s, and the read beside 400 stalled clients 0.02 s, in one run each.

**Cost.** A probed write holds what the sockets held, charged to its node's share of the socket memory until its admission. With Linux's defaults that is about 200 KiB on a Unix socket, and several MiB on TCP.
The input of closed clients uses the same share. If stopped writers have filled it, QEMU waits as before. That case stays open: `TestWriteOfClientThatReadsNothingProceedsWithoutInputMemory`.

**Test.** `TestWriteOfClientThatReadsNothingProceedsBesideStalledWriters` timed out without the fix, on both kinds of socket.
