# `snapshot delete` reported a deletion that had not happened

**Found by** an independent test of the operator's tools. a044907 has it too.

**Symptom.** The target volume was deleted during the prompt. The command printed "Deleted", and the group kept the snapshot.

**Cause.** It took any `not_found` for the success of an earlier attempt.

**Fix.** It returns that error. A retry gets the recorded outcome.

**Test.** `TestSnapshotDeletionFailsIfItsTargetIsGone` failed without the fix, and the script that showed the bug passes.
