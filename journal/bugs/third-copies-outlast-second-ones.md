# Third copies outlasted second ones

**Found by** an independent test of the limits, once, and then by the placement model.

**How it showed.** In one outage 61 volumes kept three copies while 200 had one.

**Cause.** There were four.

- A mirror counted as a second copy whenever the group had no complete standby, even beside a complete witness.
- The controller took a standby in a failed region for a remote copy, as long as it was counted.
- A witness's copy could take the space that a second copy awaited, and gave it up only for writes.
- It gave it up for nothing beside a standby that replaced an unreachable one, which after `rebuild_delay` is most standbys.

**Fix.** See [the priorities of copies](../copy-priorities.md).

**Cost.** An evicted second remote copy crosses the link again when room returns.

**Tests.** `TestMirrorBesideACompleteWitnessIsAThirdCopy`, `TestSecondRemoteCopyGivesItsSpaceToAnotherGroupsSecondCopy` and `TestEveryVolumeReachesTheCopiesThatFit`.
