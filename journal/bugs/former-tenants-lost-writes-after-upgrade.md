# After the upgrade, a new tenant could still export the former tenant's lost writes

**Found by** an independent test of the operator's tools.

**Symptom.** Under a044907, a volume had a lossy failover and then got another tenant. After the upgrade, that tenant exported the first tenant's 4 KiB.

**Cause.** Only this release marks a report when the tenant changes. An older report without the mark counted as the present tenant's.

**Fix.** From format version 3, a report stores its tenant, so a report without one is recognized as older. A tenant can list it only if its incident names no other tenant, and the events show no update of the group's tenant since an hour before the first write that can be lost. That includes a change shortly before the failover. If an eviction or a rebuild has removed events of that time, the list is refused. The planner stores the result and the tenant once the version has risen, so a later eviction or rebuild changes nothing.

**Rejected.** Marking every older report takes their own lists from all tenants. The incident's tenant alone misses a change before the failover.

**Cost.** One commit for each group with reports at the upgrade's end. An update that named the same tenant again counts as a change.

**Limit.** An API call without a `request_id` has no event; the command line and the Go client always send one. Such a change is found only if it followed the failover, through the incident. The hour is an assumed bound for the fence of an update and the difference between controllers' clocks.

**Tests.** `TestTenantsAccessToReportOfFormatVersion2` failed without the fix. `TestEventsProveThatTenantIsUnchanged` covers the evidence. On real processes upgraded from a044907, the new tenant is refused, and an unchanged tenant still exports.

**A fault of this fix.** A review found that the migration cleared the mark of a lossless report, which can later become that of a loss.
It now keeps the mark (`TestUpgradeKeepsTheFormerTenantMarkOfALosslessReport`).
