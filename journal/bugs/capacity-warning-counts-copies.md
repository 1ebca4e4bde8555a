# The capacity warning counted failed nodes and second copies

**Found by** an independent test of copies and clones.

**How it showed.** With 81 MiB written and one region failed, `status` said that each region "could not hold a failover" of 108 MiB.

**Cause.** The controller halved the sum of all nodes' live bytes. That sum includes the last reports of failed nodes beside the rebuilt standbys, and second remote copies.

**Fix.** It sums the owners' last measurements of their groups.

**Cost.** A new controller omits a group until its owner has reported.

**Tests.** `TestCapacityWarningCountsEachVolumeOnce` fails without the fix. `TestStatusWarnsIfRegionCannotHoldAllData` shows that the warning still appears.
