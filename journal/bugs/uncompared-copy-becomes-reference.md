# An uncompared copy became the reference

**Found by** an independent test of the [comparison of returned regions](region-active-before-comparison.md), by reading the code.

**How it showed.** The simulation erased the blocks of a copy in a failed region. After a failback, the owner's death or shutdown promoted the erased mirror. After a failover to an erased standby, the comparison reset the former owner, which had the only good copy. No cause of such a difference is known, and none was produced on real processes.

**Cause.** Only planned moves looked at the list of uncompared copies. A promoted copy left that list, and every comparison took the owner for correct.

**Fix.**

| Case | Rule |
|---|---|
| An uncompared mirror | It counts as incomplete. A shutdown waits for its comparison, and after a failure the standby takes over with the mirror's tail. |
| A failover to an uncompared standby, or to a copy that is fetched whole while another is uncompared | The record names the former owner as `reference_copy`. No comparison resets a copy until that one has matched, is the owner again, or no longer exists. |
| The reference is the owner again | Every other copy is compared with it. After a node's failure, the volume returns by itself. |
| A recovery completes a standby that its region waits for | The record lists that standby as uncompared before the region becomes `active`. |

**What remains.** A second failure still promotes an uncompared standby: its only reference is unreachable, and the two-minute recovery forbids waiting for it. After a second region failure, both copies have been in a failed region, and two digests do not show which is right. Both are kept, `status` warns, and the old region stays `resyncing` until the operator chooses. A former owner that returns late needed [another fix](late-reference-copy-discarded.md).

**Why the promotion cannot be avoided.** Take two runs in which the owner's region is lost for good before the comparison. In the first, the standby's copy is correct. In the second it differs, although each block matches its own checksum. The witness has only recent writes and the quorum has no data, so every surviving process has the same evidence in both runs. The two-minute recovery requires the promotion in the first run, so it also happens in the second. A digest that travels with the log would distinguish the runs. But each write would have to look up the block that it overwrites, and no surviving node could repair the copy, so the volume would only be down instead. That was not built.

**The content changed under one generation.** That argument justifies the promotion, but not what followed it. After a node's failure, the divergent standby served the volume, which then returned to the former owner. Its content changed twice in generation 1, and the report was complete and lossless. `coordinator/report_comparison.go` has the rules that [the guarantees](../../docs/reference/guarantees.md#failover-to-an-uncompared-standby) list.

| Option | Result |
|---|---|
| Begin a generation at every promotion of an uncompared standby | Rejected. The copy is nearly always correct, and every guest would have to restart |
| Store the open state as an `itemization_note` | Rejected. A note ends the itemization, so a region's loss would never list its writes |
| Commit the mismatch first, and begin its epoch in a second transaction | Not needed. One transaction does both, and an election before it only repeats the comparison |
| Reuse `addLateReport` | It replaces the reason and discards the itemization. The epoch of the mismatch has its own report instead, so each generation has one |
| Begin a generation only at a recovery to the reference | Too narrow, by reading. The former mirror has the same blocks, and its promotion would even match the reference. Every follower with a copy is now listed as uncompared |

A drain used to abandon the reference without a word. It now needs `--force`, which removes the reference in the group's own record. A drain that began before the failover therefore waits too. Its node keeps its role meanwhile: at first the drain replaced it, so it was never compared, and only `--force` ended the drain.

**A reference that was never compared.** A review of the guarantees found two more ways in which a divergent standby kept generation 1 indefinitely. Both failed in the simulation before their fixes.

| Case | Fix | Rejected |
|---|---|---|
| The draining reference was down for long enough to be replaced. A draining node is unavailable, so it never got a role back, and the return to its region did not wait for it | For that group the node counts as not draining. The simulation's operator no longer forces such drains | Advising the operator to cancel the drain, as before: the wrong data is served meanwhile |
| The reference's disk was lost, or abandoned. The report said that writes may be missing, and promise 6 then requires a new name | A restart begins a generation, with the reason `copy_uncompared`. The reports show that it is due, so it needs no field and survives an election | Keeping the lost reference in the record until that restart, on paper: the reference cannot be removed, and the owner may need its replacement to serve |

The second fix restarts guests whose copy is nearly always correct. It takes an owner's failure during a comparison, and the loss of that owner's disk.

**A reference that could not be the mirror.** In the owner's region, only the mirror is compared, and two rules for mirrors excluded the reference. It could not share the owner's failure domain. And the owner had to be in contact with it, but exchanges heartbeats only with some nodes of a large region or domain. The reference is now exempt from the first rule, and the owner sends it heartbeats. The mirror then covers no loss of that domain until the comparison is settled. Each scenario of `reference_domain_test.go` timed out without its fix. A first scenario for the contact put all nodes in one domain, where all are partners, and passed without the fix.

**A witness that was filled from the standby.** A promoted witness fetches its older blocks from the uncompared standby. If an election followed the fetch, the next controller took them for the witness's own copy, and the report had no warning. Only the controller's memory had recorded the earlier attempt. The record now lists the candidate as unverified before the fetch, at the price of one more transaction and seal. `TestWitnessFilledFromUncomparedStandbyIsReportedAfterElection` covers it. The first version also listed the standby of a failback whose volume had no write yet, which ended the move and paused that volume twice.

**A volume without a write.** Its standby ends at sequence 0, which counted as fetching a whole copy, and the mirror in the failed region counted as an uncompared source. So the former owner became a reference that held no block. After its region returned, it was the standby and the former mirror was a learner, and both copied the volume. If the learner finished first, the reference was retired, lost the progress of its scan, and copied everything again to be compared. The region was rightly `active` by then, since its counted standby was complete and verified.

`TestResynchronizationSurvivesAKillAtEveryStep` showed it once on an overloaded machine, with 144 MiB received for 96 MiB, and in none of 7 further runs. A build that always let the learner win failed 4 of 4 runs, with 133 to 141 MiB. A digest mismatch and the rebalancer were wrong guesses. A recovery at fork 0 now names no reference, and `TestFailoverOfEmptyVolumeNeedsNoSecondCopy` failed without that rule. Forbidding a learner to overtake a reference would have left the empty reference, which keeps a report open and a drain waiting. Two costs remain: both nodes copy such a volume until one has finished, and a retired replica forgets the progress of its scan.

**Cost.** Between a failback and the mirror's comparison, a takeover waits for `node_timeout` and leaves the region.

**Tests.** `test/simulation/uncompared_copies_test.go`. Four scenarios failed before the fix. `TestElectionDuringComparisonOfDivergentStandby` closes a gap in the tests, and passed before too. `report_comparison_test.go` covers the reports and generations.
