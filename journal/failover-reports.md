# Failover reports without the old owner

## Problem

A report was useful only once the old owner had returned, and before that it misled. Each fault was first reproduced in `test/simulation/reports_test.go`:

| Fault | What the test showed |
|---|---|
| An unknown count | 0 |
| The count of a group's volume | The group's total |
| The detection of a failover that was blocked for 20 s | 20.7 s late |
| The last surviving write, with the owner's clock an hour ahead | 59 minutes late |
| A drain and a removal of the old owner | The list was unreadable |
| An owner restored behind a partition | `complete`, with 1 of 2 lost writes |
| An owner restored to before the fork, after its followers restarted | `complete`, with 0 of 1 |

## The time before which every write survived

| Option | Verdict |
|---|---|
| The last contact minus the loss window | Always 5 s loose, and wrong if the log is blocked while leases flow |
| The arrival of the last surviving write | As old as an idle volume's last write. Also unsound: later writes were acknowledged while it travelled |
| The controller's polls of the owner | Lost with the controller, which may be in the failed region |
| Every group's sequence in each lease request | Makes lease messages proportional to volumes |
| **The grant's time returned in the next request, with exceptions** | Chosen |

Only the last was built; the others were rejected by argument. The follower's own clock value goes to the owner and returns, so no offset enters. A request lists only the groups with a write that was already unconfirmed when the grant arrived, and at most the 256 oldest. The rest share the next age, which stays sound, but loosens the bound of idle volumes by that lag. The statement covers only the present epoch's writes, because an owner cannot speak for an epoch that it has not adopted. So the controller uses it only if the fork has not decreased.

The follower's monotonic time must then become the controller's wall time. Converting at the seal would cost a quarter of the 10 s since the failure, because two valid clocks can differ that much in rate. The controller instead keeps a minute of clock samples from its polls, and converts from the next one.

The upper bound is the expiry of the last lease. Leases of earlier owners and removed followers are covered by the time at which the controller first saw the present members.

The random seeds compare both bounds with the model's acknowledgement times. Every process there has an offset of up to a minute and a rate of 0.9, 1 or 1.1.

Of 6,000 seeds, all of which passed, 413 compared a lost write with the lower bound and 1,798 checked the upper one.

In one run of a local cluster, east's clock was 4 s ahead and east was partitioned. The lower bound was 0.93 s before the first lost write of a busy volume, and 0.77 s before the last contact for an idle one. The upper bound was 3.7 s after the last contact. The corrected times of the lost writes were 0.5 s early.

## Clients' lists

The group's record was rejected as their location: it goes to every follower, and each upload would conflict with recoveries. A node would hold a single copy, and need the drain logic too. The lists have their own table in the quorum, with a total of 64 MiB.

A call that waits for its commit would be hedged to all controllers after 300 ms, and repeated after 2 s, each time with its payload. So the call only queues the list and answers at once, and the client asks again with backoff. In the fleet model, 4,000 lists of 1,000 writes fill the 64 MiB in 81 s of virtual time, and every report has its count. This was not measured against etcd.

## Restored owners

A disk that was restored to time t is identical to one whose node crashed at t, so only another party can tell them apart. Completing a report only if the old process had survived would be safe, but no report would complete after a power loss.

Three parties are asked instead. The remote followers give the least end that an intact store has. The mirror saves the owner's store position with each lease request, while it receives that owner's log. The clients give their last sequences. Saving at every request was rejected, because two idle nodes would advance each other's positions forever.

What remains undetectable is a block-level snapshot from the last 200 ms or so before a power loss of the region, or from behind a partition if the volume has no mirror, when no surviving client reports a later write.

The first version of the partition test found the report open even without the fix: the simulation delivers held messages when a partition ends, so the survivors heard the old position after all. The test now restarts them first.

## Drains

Refusing to remove the node would block it until 16 later failovers had displaced the report. Keeping only the list in the quorum would lose the data. So the lost writes are copied to the group's standby or owner. They go into a store replica of their own, because their sequences clash with the live history. That needed no change to the store's format.

The first version planned the copy before the standby's verification. A random seed in which the copy kept failing then left its region `resyncing`. The copy now comes last.
