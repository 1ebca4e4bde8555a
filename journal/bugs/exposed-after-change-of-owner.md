# A volume was shown as `exposed` after a change of owner

**Found by** an independent test of the system's limits. The simulation's check of each state against the stores found the case of a former mirror.

**Symptom.** The witness was replaced while the standby was away, and the owner changed during the catch-up. The volume was `exposed`, although a failover then had every write.

**Cause.** An owner knows a retired follower's ranges only from its own earlier stream, which a new owner lacks.

**Fix.** The controller reports `degraded` if the record proves the remote prefix and the owner has not heard a remote store, or if a remote node [lists a copy](../copy-reports.md) that closes the hole.

**Cost.** None. The reconciler and snapshots still wait for ranges that the owner has heard; the same entry says why.

**Tests.** `TestVolumeIsNotExposedAfterHandoverDuringCatchUp` and `TestFormerMirrorKeepsVolumeDegraded` fail without the fix.
