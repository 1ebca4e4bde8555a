# A volume with a suspended standby was shown as `exposed`

**Found by** an independent test of the operator's tools, after rebuilds and during a drain.

**Symptom.** The absent standby had its copy, so the state should have been `degraded`. The simulation repeats it with a restart of the owner. `snapshot create` waits while a volume is `exposed`.

**Cause.** Only the memory of the epoch that had last heard the standby knew its ranges. The coordinator also took a drained standby for a lost store.

**Fix.** The suspension stores the standby's confirmed end in the record, as `retained_end`. A fork below it clears it. The coordinator overrides the owner only if no standby's store exists.

**Rejected.** Assuming that an unheard standby is complete would show `degraded` for a volume without a remote copy. A standby that its owner has never heard counts only while the record has [`is_remote_prefix_whole`](../remote-prefix.md).

**Tests.** `TestCopyOfSuspendedStandbyCountsInTheNextEpoch` and `TestCopyOfSuspendedStandbyCountsDuringItsDrain` failed without the fix.
