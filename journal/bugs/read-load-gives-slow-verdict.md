# Many small reads made a healthy disk count as slow

**Found by** an independent test of the health rules. a044907 has it too.

**How it showed.** Both nodes of a region had 1,000 IOPS. One volume read 4 KiB at depth 64, and moved to its mirror without a loss. Depth 8 moved nothing.

**Cause.** The rule compared a saturated disk with an idle one. An idle disk does not show its limit, so no rule on those samples can tell an equal disk from a throttled one.

**Fix.** If the queue of reads explains an outlier's commits, the least busy peer reads its probe block at full speed for one sample. The outlier is excused only if the two rates are within a factor of 3.
A peer that completes 8,192 reads in that second shows no limit and excuses nothing, because its rate may then be that of its CPU. So does a peer of an earlier release.

**Rejected.** Allowing for the queue alone would also excuse a disk that really has too few IOPS.

**Cost.** That peer's clients share their disk with 32 queued reads for one second in two minutes. A limit above about 8,000 IOPS, or one that permits a longer burst, is still judged by bytes alone.

**Tests.** `TestReadLoadMakesNoEqualDiskSlow` fails without the fix. `TestReadLoadDoesNotHideALowerDiskLimit` covers the other direction.

| fio at depth 64 for 15 s, one run each | Verdict |
|---|---|
| Both disks at 1,000 IOPS, before the fix | `disk_slow` |
| Both at 1,000 IOPS, or both at 50 | None |
| Only the owner's at 1,000 IOPS | `disk_slow` after 6 s |

## The first fix counted requests
An independent test of the fix scanned a randomly written volume, where one request is many disk operations. Equal disks still got the verdict. A scan on the peer lowered its measured limit, which excused a disk with a tenth of its IOPS for 133 s.

Samples now count the read operations that the kernel completed. `TestBusyPeerDoesNotHideALowerDiskLimit` fails without that. In one run each on real processes, the equal disk got no verdict, and the slower one got it after 11 s.
