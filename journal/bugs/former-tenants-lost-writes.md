# A volume's new tenant could export the previous tenant's lost writes

**Found by** an independent test of the access guards.

**Symptom.** After `volume update --tenant`, `failover export` under the new tenant's certificate saved 59 writes of the previous tenant, with their data.

**Cause.** Access depended only on the volume's present tenant.

**Fix.** A report has the mark `has_former_tenant_writes`, and the controller refuses a tenant its list. A change of the tenant marks the existing reports. A later failover can lose the earlier tenant's writes too, so the group also stores the last sequence that can be such a write, and a report whose fork is below it gets the mark. The summary stays visible, and an administrator can export the list.

**Limit.** This missed a change of the tenant under the previous release: see [the later fix](former-tenants-lost-writes-after-upgrade.md).

**Tests.** `TestNextTenantCannotListEarlierReport`, `TestNextTenantCannotListLaterReportWithEarlierWrites` and `TestTenantSeesOnlyItsOwnVolumes` failed without the fix. The original case passes on real processes.

**A refuted lead.** `markTenantChange` cleared the mark of a lossless report, which a refuted restart can later make that of a loss. That exposed nothing: `addLateReport` replaces the report with the copy in `unproven_restarts`, which kept its mark. A mismatch of the copies changes a report in place, so the mark is now never cleared. `TestLosslessReportKeepsFormerTenantMarkUntilItReportsALoss` covers both. It was first run without the fix in a later review: the mismatch case fails, and the refuted restart passes.
