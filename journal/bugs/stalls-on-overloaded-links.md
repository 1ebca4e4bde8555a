# Volumes starved on an overloaded link

**Found by** the [independent checks](../independent-check.md): stalls of 8 s during a link cut, and of 123 s at 9 Mbit/s. A first look with `epochvol bench` saw stalls of 10 and 22 s, took them for throttling, and changed nothing.

**How it showed.** With fio on 30 volumes behind 1.1 MB/s, a write of 128 KiB had no reply for the whole run of 70 s, while other volumes wrote 113 KB/s. a044907 starves volumes too.

**Causes and fixes.** There were three, and the test fails if any one remains.

| Cause | Fix |
|---|---|
| A group with an active witness got sequences through the witness's link, and its log also counted on the standby's. That link never had room for the other groups | A group's log counts on one link, which alone admits it |
| Acknowledged writes are sent first. The groups that were asked first kept the budget full, so the others' unacknowledged writes were never sent | Once such a write has waited 1 s, only light groups acknowledge writes that the link has not sent |
| The fair queue gave every resumed flow the same tag once another link's volume had advanced its time. The flow with the largest request was then always last | A flow's credit is limited when it gets work or service, and not while it waits |

**Failed attempts.** Giving every group the heaviest group's budget made the stall longer, since overdue writes took the whole window. Applying the second fix only to the link that sets the pace let one volume's copy for its witness stop 23 others.

| fio for 70 s, one run each, longest write | a044907 | Before | After |
|---|---|---|---|
| Two of the 26 volumes with writes of 64 KiB | 47.7 s | 16.1 s | 7.4 s |
| A synchronous volume with 128 KiB | 8.0 s | 72.6 s | 5.4 s |
| A volume with 1 MiB | 73.3 s | 73.2 s | 6.8 s |

**What stays.** A write still waits for its turn. Beside 26 volumes with two writes of 1 MiB pending each, one round takes that link about 50 s. The [request of 30 s](../commit-tail.md) has no known trigger.

**Cost.** On an overloaded link, heavy groups are acknowledged early less often.

**Test.** `TestNoVolumeStarvesOnAnOverloadedLink` had a write of 33 s before, and has at most 11.6 s. Its first limit was a guess of 11.4 s, and is now 17 s.

**What an independent test of the fix found.** The admitting link was the one with the larger limit, even that of a dead standby. A volume whose witness was down too filled it, and stopped a volume with a healthy witness for 30 s. A follower that receives the log now comes first. `TestFullLinkToDeadStandbyStopsNoVolumeWithAWitness` failed before.

**A suspected loss of throughput did not repeat.** One run had volumes at a third of their earlier rate during a link cut. In a second test, 16 volumes wrote 64 KiB at depth 2, and half of them had their standby behind the cut link. The fastest volumes lose what the starved ones gain.

| Remaining link, one run each | a044907, KiB/s for each volume | Total | After the fix | Total |
|---|---|---|---|---|
| 2 MB/s | 39 to 133 | 1,262 | 73 to 75 | 1,179 |
| 20 MB/s | 762 to 1,393 | 16,559 | 709 to 2,251 | 14,410 |
