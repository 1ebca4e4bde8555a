# A write burst leaves mirrors without a full copy

**How it shows.** A burst outruns a mirror's disk, and the mirror drops confirmed records. If the owner then fails, a mirror that lacks more than 131,072 writes is refused, and the volume leaves its region after 30 s. Below that count the takeover sealed the owner first, whatever the fetch's size. A stress test of starved nodes had 153 such takeovers in 200 s, with fetches of up to 33 s and outages of up to 148 s.

## What is inherent
If writes outrun a disk, bounded memory leaves two choices: drop confirmed records, or hold the writers to that disk's rate. With the second, a hung mirror stops volumes whose owner is healthy. The dropped records are on the owner and in another region.

One attempt kept every record that the copy lacks. The tail reached its limit and the mirror stopped at sequence 3,057 of 8,192 in `TestMirrorWithHungDiskKeepsItsPrefixAndBoundsItsMemory`. It then lacks the newest writes too, and every reply waits for another region.

A second attempt held the writers only while the mirror's disk made progress. The mirror reported a backlog in its replies, and the owner then gave no sequence for 100 ms. One volume wrote for 4 s on a shared machine:

| Mirror's disk | Copy stayed complete, without / with it | MiB/s without | MiB/s with it |
|---|---|---|---|
| 100 IOPS | 0 / 2 of 3 runs | 9, 136, 221 | 57, 64, 65 |
| 20 IOPS | 0 / 0 of 2 runs | 75, 160 | 14, 43 |

So clients of a healthy owner waited for the mirror's disk, and the mirror still became incomplete or was retired as slow in three of five runs. Neither attempt was kept.

## Three rules
1. **The largest backlog is dropped.** The hole used to go to whichever group was visited above 256 MiB. A tail within its guaranteed memory is never dropped.
2. **The mirrors' part of a commit grows** from 2 MiB to an eighth of their tails, up to 16 MiB. It at most doubles, and only after a commit of less than 125 ms.
3. **A local copy fetches before the seals** (`coordinator/prefetch.go`). It takes over once it lacks no confirmed write. If `node_timeout` passes first, the standby does. An owner that resumes meanwhile keeps its volumes.

| Option for rule 3 | Result |
|---|---|
| A count of sequences | The earlier rule. It ignores the writes' sizes, overwrites and the node's other groups |
| Missing bytes divided by the link's rate | Rejected on paper. A mirror never reads from the standby otherwise, so there is no measured rate. A wrong estimate still seals a working owner |
| Fetch first | Chosen. It needs no estimate, and all groups of the node share the real link. A hopeless fetch uses that link until `node_timeout` |

An owner that returns with an empty disk within 3 s is sealed at once. Its mirror then gets one fetch of 30 s before the standby takes over.

## Wrong guesses
- The first prefetch sealed nothing at all. On real processes the unconfirmed writes then stayed on the mirror for 5.4 s, and would have for 30 s. A group with such writes is now sealed at once, so that its mirror [offers them](seals-hold-back-acknowledged-writes.md).
- The first form of rule 2 could jump to 16 MiB after one small, fast commit. It was blamed for waits of 2 s on a disk of 100 IOPS, but 91abe14 shows nearly the same. The gradual growth was kept as a precaution.

## Measurement
A local cluster on four cores and tmpfs had 40 light volumes and one with 40,000 blocks/s. Its mirror's disk had 100 IOPS. The owner was killed about 1 s after the mirror dropped its backlog, and the disk's limit was lifted. The versions ran alternately.

| Version | Hot volume's outage | Runs with a breach | Longest wait for the slow disk |
|---|---|---|---|
| 91abe14 | 4.5, 4.7 and 4.6 s | 2 of 3 | 1.5, 1.75 and 1.5 s |
| With the rules | 4.6, 4.6 and 5.1 s | 0 of 3 | 1.75, 2 and 1.75 s |

That hole was small enough for the earlier rule. The gains of rules 1 and 2 are shown only by the unit tests in `mirror_burst_test.go`.
