# A slow mirror was retired after its owner had crashed

**Found by** a test on real processes. In one of six runs, killing an owner about 5 s after slowing its mirror's disk blocked 21 volumes with "no synchronized mirror".

**Cause.** An owner's last status stays valid for `replyTimeout` (3 s). If the mirror's verdict fell in that interval, `planSlowMirror` retired it, although it had every acknowledged write. Only a counted mirror preserves the generation, so the groups waited for their owner.

**Fix.** The mirror is retired only once the owner reports the revision that holds the verdict. Every node receives a changed node record at once, so this needs no new message, state or timeout.

**Measurements.** In the simulation, the kill followed the disk fault by 2 to 7.5 s, in steps of 0.25 s. These are the kill times of seed 0 after which no epoch began within 90 s. Every other kill led to a new epoch within 4 s.

| Nodes in a region | Retirement with a live owner | 91abe14, and before the fix | With the fix |
|---|---|---|---|
| 2 | 5.21 s | From 3.28 s | From 5.26 s |
| 3 | 5.57 s | 3.28 to 5.78 s | 5.53 to 5.78 s |

**What remains.** An owner that crashes after its acknowledgement leaves no synchronized mirror until the replacement is synchronized. That took at most 0.5 s with a third node. [With two nodes](owner-crash-after-slow-mirror.md) it can last as long as the verdict.

**Rejected on paper.** A shorter limit on the age of the status only narrows the interval. Waiting for the next report of all groups adds up to 1 s to each retirement.

**Not tried.** Counting the slow mirror until a replacement has caught up would shorten the remaining interval.

**Test.** `TestSlowMirrorIsPromotedIfOwnerCrashesBeforeVerdict` fails without the fix in 6 of its 8 cases with seed 0.
