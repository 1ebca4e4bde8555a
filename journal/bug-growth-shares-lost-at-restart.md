# A restart opened the growth reserve to a refused tenant

**Found by** a review of the journal.

**Symptom.** A tenant whose new data got `ENOSPC` could write again after the node's restart, and take the space that was kept for the others.

**Cause.** The shares of recent growth were only in memory.

**Fix.** A replica's metadata saves its share whenever that has changed by 1/512, and a start restores it.

**Cost.** A filling node saves the metadata of its growing groups once for each 1% of its capacity that it logs.

**Test.** `TestRestartedNodeKnowsWhoFilledIt` fails without the fix.

## Limits of full nodes that remain
No fix of these was attempted. Each has a test that is expected to fail.

| Limit | Test |
|---|---|
| Overwrites fail while both the standby and the witness are at their limits | `TestOverwriteSucceedsWhileBothFollowersAreAtTheirLimit` |
| An exposed group's standby needs room for both versions of the blocks that it missed | `TestExposedGroupRegainsProtectionOnANearlyFullStandby` |
| A full standby gives up the state before its hole | `TestFullStandbyKeepsAStateForAForcedPromotion` |
| A burst above a mirror's disk rate leaves a hole in its copy | `TestMirrorKeepsItsCopyThroughABurstAboveItsDiskRate` |
| A filesystem that fills before `capacity` ends the node | `TestStoreServesReadsOnAFullFilesystem` |
| A trim does not free the older ranges of a witness | `TestTrimFreesAWitnessWithSeveralRanges` |
| One tenant's overwrites fill a witness, or a standby with a drill, for all tenants | `TestOverwritesThatFillAFollowerAreRefusedFirst` |
| An admitted write waits if both followers then fill up | `TestAdmittedWriteEndsWhenBothFollowersFillUp` |

With a full standby, the other tenant also gets `ENOSPC` if new data fills the witness instead of overwrites. That cause was not traced.
