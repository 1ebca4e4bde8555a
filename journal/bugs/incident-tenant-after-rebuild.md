# A rebuild moved an incident's loss to the volume's next tenant

**Found by** an independent test of the operator's tools.

**Symptom.** After a lossy failover, `volume update --tenant second` and `quorum rebuild`, the incident showed the lost write under `second` instead of `first`.

**Cause.** A rebuild derives incidents from the reports. A report had no tenant, so `copyLoss` took the group's present one.

**Fix.** A report stores the tenant at its failover. One from before format version 3 gets the tenant of its incident once the version has risen.

**Test.** `TestRebuildKeepsTheTenantOfAnIncidentsLoss` failed without the fix. The original case passes on real processes.
