# A slow mirror was retired after its owner had crashed

**Found by** a test on real processes. In one of six runs, killing an owner about 5 s after slowing its mirror's disk blocked 21 volumes with "no synchronized mirror".

**Cause.** An owner's last status stays valid for `replyTimeout` (3 s). If the mirror's verdict fell in that interval, `planSlowMirror` retired it, although it had every acknowledged write. Only a counted mirror preserves the generation, so the groups waited for their owner.

**Fix.** The mirror is retired only once the owner reports the revision that holds the verdict. Every node receives a changed node record at once, so this needs no new message, state or timeout.

**Measurements.** In the simulation, the kill followed the disk fault by 2 to 7.5 s, in steps of 0.25 s. These are the kill times of seed 0 after which no epoch began within 90 s. Every other kill led to a new epoch within 4 s.

| Nodes in a region | Retirement with a live owner | 91abe14, and before the fix | With the fix |
|---|---|---|---|
| 2 | 5.21 s | From 3.28 s | From 5.26 s |
| 3 | 5.57 s | 3.28 to 5.78 s | 5.53 to 5.78 s |

**The same mistake, without a verdict.** An independent test of the core stalled a mirror's disk for 3 to 4 s, and killed the owner 0.3 to 0.6 s later. In 5 of 11 runs the volume stayed blocked. The dead owner's last status called the mirror unresponsive, and the controller let that status age into the timeout of 2 s. A live owner left a gap of about 0.5 s too, until the replacement was synchronized.

**Second fix** (`coordinator/mirror_replacement.go`). The timeout now runs between two statuses. And a mirror that could still be sealed is replaced through a learner: it stays counted until the owner has reported twice with that learner. So one counted mirror is synchronized at every moment. A dead mirror is still replaced at once, since it proves nothing. `TestOwnerCrashDuringReplacementOfMirrorIsTakenOver` failed in 7 of its 11 cases before.

**Cost.** One more change of the record, and up to about a second in which commits still wait for that mirror or for a remote follower.

**What remains.** Without a third node there is [no replacement](owner-crash-after-slow-mirror.md). That includes a mirror whose disk hangs for over 5 s.

**Rejected on paper.** A shorter limit on the age of the status only narrows the interval. Waiting for the next report of all groups adds up to 1 s to each retirement.

**Test.** `TestSlowMirrorIsPromotedIfOwnerCrashesBeforeVerdict` fails without the fix in 6 of its 8 cases with seed 0.
