# A pending move kept a volume on a draining, slow or full owner

**Found by** an independent test of the operator's tools. Reading the code found the case of the full owner.

**Symptom.** During the copy of a switchover, a slow owner kept its volume for over 60 s, and a drain waited although the mirror was complete. An automatic return that waited for a dead reference copy blocked both without limit.

**Cause.** A group with `target_region` got no successor, on the assumption that the move would soon relieve the node.

**Fix.** The handover no longer depends on the move. Whichever is ready first runs, and the move continues after a handover. No successor is named while the move can start. During a handover the move gives no blocked reason, since `node drain` printed its advice to give up the reference copy.

**Cost.** Such a group can be copied within its region and then to the other one, and pauses twice.

**Tests.** `TestPendingMoveDoesNotBlockHandover` and `TestMoveThatAwaitsReferenceCopyDoesNotBlockDrain` failed without the fix. `TestIncompleteSuccessorDoesNotBlockMove` checks the opposite order. On real processes, the drain took 2 s and the slow owner's handover 10 s.
