# The lag read 0 after a handover or a promotion

**Found by** independent tests of the protocol and of the core under load.

**Symptom.** An acknowledged write stayed in one region for 23 s, with a lag of 0 and no breach.

**Cause.** An inherited write counted only up to the old owner's reply mark, and that mark never left its node.

**Fix.** An inherited write now counts unless a mark says that it was not answered. Without a mark, its age starts when it reached the mirror.
An owner that stops sends its final mark to the mirror, so a handover is exact. A mark now has the age of the oldest reply instead of the newest.

**Cost.** After a crash, a write that was never answered can count as lag, and as a breach. [A later fix](false-breach-after-crash-in-burst.md) removed most of that.

**What remained** is in [the next entry](lag-omits-downtime.md).

**Test.** `TestLagFollowsTheWritesToTheMirror` fails without the fix, for a handover and for a crash. The original script shows a lag of 60.1 s for a write 59.8 s old, and one breach.
