# A controller of an earlier release kept the leadership

**Found by** the upgrade's own test ([upgrade.md](../upgrade.md)).

**Symptom.** After the format version had risen, an old controller that won an election refused every command, and made no failover until it was stopped.

**Cause.** Raft does not know the records' format, and the released binaries never resign.

**Fix.** A follower compares the version that the leader reports with the one in its own copy of the cluster's record. If the leader cannot read the records,
the follower requests the leadership through Raft, which needs no change in the old binary. Before the version has risen, an old leader stays.

**Cost.** Commands can still be refused between the election and the next poll of the peers, which runs every 0.5 s.

**Test.** `TestLeaderThatCannotReadTheRecordsIsReplaced` times out without the fix. With it, the leadership moved after 0.14 s.
