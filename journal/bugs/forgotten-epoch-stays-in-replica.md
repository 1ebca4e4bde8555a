# A replica kept the writes of an epoch that a forced rebuild forgot

**Found by** an independent test of the operator's tools. a044907 has it too.

**Symptom.** The owner of the forgotten epoch returned as a `protected` standby, and a switchover changed the content of the volume.

**Cause.** A node applied only the forks after its own epoch, and did not check that the history has that epoch.

**Fix.** Such a replica is discarded and copied again. Until a forced promotion, the group stays `blocked`, which preserves that epoch. Its reason now names the node and advises another rebuild.

**Test.** `TestReplicaOfEpochThatRebuildForgotIsDiscarded` failed without the fix, and the script that showed the bug passes. The new reason has no test.
