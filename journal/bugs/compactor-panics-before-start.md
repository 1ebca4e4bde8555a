# etcd's compactor panicked on a member that had not started

**Found by** one run of the quorum's tests on a loaded machine. It was not shown on real processes.

**How it showed.** A nil dereference in `processInternalRaftRequestOnce`, called by etcd's periodic compactor.

**Cause.** `etcdserver.NewServer` starts the compactor, but only `Start` creates what a proposal needs. The first compaction comes after 10 s. So the process panics if `Start` comes later, or never. The output does not show which happened.

**Fix.** The member starts the compactor itself, after `Start`.

**Test.** `TestHistoryIsCompactedWithoutTheCompactorOfEtcd` checks that etcd's own compactor is off, and that the history is still compacted. It does not reproduce the panic.
