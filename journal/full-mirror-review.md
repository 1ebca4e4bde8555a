# Review of the full mirror's parts in combination

The mirror's copy, its promotion, slow nodes, placement, disk reuse and handovers were built at the same time.
This review, by a model that wrote none of them, ran them together and read the tests that they changed.

## Faults in the product

**Both remote followers in one region** (`TestRandomFaultsDuringRebalancing`, seed 7100313). A standby that was rebuilt in the
third region got a learner there. The rebuild was then undone, the learner stayed, and it replaced the restored standby.
`planRoles` retired the learner when it exchanged roles, but `restoreStandby`, a second way to exchange them, did not.
A second call would have left the same fault to a third way. Now `planReplacement`, which alone counts a learner, checks its
region, and the call in `planRoles` is gone.

**A node without files exited** (`TestOwnerWithoutFilesLosesNoWrite`). It logged `files_missing`, and then garbage collection
could not create a segment, which is a store failure. A supervisor would have started it with an empty store under the mount
point, and `status` would have named no cause. Stopping only garbage collection would leave the other operations that fail a
store, so `failStore` now checks the files first.

**A returning standby received its changes twice** (`TestRebootCopiesOnlyChangedBlocks`: 10 blocks for 5). The witness's offer
arrived before the owner's stream, so a relay started, and the backfill then requested the same hole. Only the next offer ends
such a relay. Ending it at once would discard a reply that has already crossed the WAN, so the backfill now waits for its end.

**A redundant rule.** `witnessBudgetEnd` kept the witness active until the writes on its budget were confirmed. The witness is
now needed at a lag of 625 ms and stays active for 1 s after that, so those writes are always confirmed first. The rule is deleted.

## A fault in the model

In `TestRandomFaultsOnFullNodes`, seed 7201158, a write stayed unconfirmed for 5 s. The first guess was that the standby had
reported space that it lacked. It had 727 KB free. A filler, which bypasses admission, then took its store from 77% to 101%
within 0.2 s. The model counts that as a fault of the follower, but looked for it only at the deadline, 0.75 s after the
filler had ended. It now requires the write one loss window after the end of such a fault.

## Changed tests

| Test | Result |
|---|---|
| `TestChangesOfLeaderDoNotRestartNodeTimeout`, `TestResentWriteIsAnsweredBeforeLaterWrites` | Dropped seals could hide a wrong recovery. Both now use one local copy and drop none, and each catches its mutation. |
| `TestOwnerWithCorruptMetadataIsRebuiltWithoutLoss` | It had lost the failover to the standby. It now runs with one and two copies, and ends with reads from the rebuilt node. |
| `TestOwnerNodeDestroyedWithItsDiskLosesNothing` | It raced with the automatic return, and now requires it. The check of `away_volumes` moved to `TestVolumeReturnsToItsRegionAfterNodeFailure`. |
| `TestStallsCauseNoFailover` | With one copy it is as before. With two it omits the stall of one node, which `TestStalledNodeDisturbsOnlyItsOwnVolumes` covers. |
| `TestReplicasLeaveAFillingNode` | It had been limited to one copy. Two of its three cases now use the default. |
| The model's bound on the floor | Kept. Only a promotion may use a sealed remote end, as the design says. |
| Mirrors in `checkRetirement` | Kept. A mirror always left in one step, and the model still requires that only the counted one is promoted. |
| The fleet model's peer limits, 6 and 8 to 16 and 22 | Kept. A parallel rebuild needs more partners, and the limits on evenness are unchanged. |
| Tests that set `rebuild_delay`; the two backfill tests that exclude the mirror and the relay | Kept. They restore the situation that each test was written for. |
| `TestLargeBacklogIsSentOnItsSessionThroughAStall` | Kept. Only its precondition changed, and it catches `large-backlog-reopened`. |
| The tests of a region with one failure domain | Kept. They still require exact counts and the warning. |
| `TestResentWriteThatWasCutTakesEffect`, `TestNodeAdministration` | Kept. Their assertions are the same or stricter. |

Two rules had no test: a sealed mirror drops nothing for memory, and a seal reports a stored tail only if all of it fitted.
Both now have a test and a mutation. `transfer-omits-horizon` is caught only by the fixed seeds, through an assertion of the
store. Two attempts at a directed scenario with the relay passed with the mutation, and were deleted.

## The time of the end-to-end suite

Go finishes a test that is not parallel, with all its parallel subtests, before it starts the next. Such tests ran one after
another before the rest began. They are now parallel, and a cluster gets two cores instead of four, as on the smallest supported
machine. The suite took 747 s before and 358 s after, with more tests. Each is one run without the race detector on 32 shared
cores. The two changes were not timed separately.
