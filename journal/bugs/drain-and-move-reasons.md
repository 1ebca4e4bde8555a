# Drains and moves waited with a wrong reason, or with none

**Found by** independent tests of the fixes.

| Symptom | Cause | Test that fails without the fix |
|---|---|---|
| A drain said that no node has room while the only other node was down | `planSuccessor` had one message for both causes | `TestDrainWithoutAnotherLiveNodeDoesNotReportLackOfSpace` |
| A failback to a copy that differs had no `blocked_reason` | `isReadyToMove` set none for an unverified standby | `TestFailbackToMismatchedCopyHasBlockedReason` |
| A drain whose successor's copy differs had none | `planSuccessor` set none for an unverified successor | `TestDrainToMismatchedMirrorHasBlockedReason` |
| `status` said that a volume "returns by itself" to such a copy | The warning ignored the comparison | `TestStatusDoesNotPromiseReturnToMismatchedCopy` |

**Fix.** Each message names the cause. A copy that only waits for its first comparison still gives no reason, since that wait ends by itself.
