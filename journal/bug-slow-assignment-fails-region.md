# A region failed over while its only node received its records

**Found by** reading, after [the fix of the transfers' timeouts](bug-transfer-times-out-as-a-whole.md).

**How it showed.** In the simulation, a restarted node whose assignment took 30 s lost its volume to the standby's region.

**Cause.** A node sends no heartbeat before it has its first assignment. A region was exempt from failure while a starting node had answered within 3 s, but the call with the assignment is answered only at its end.

**Fix.** The node counts as starting during that call, which lasts only while it makes progress. After a failed call, or after a minute, the region fails as before. The minute keeps the failover within the promised two.

**Rejected.** Dividing the assignment into pages would also let it resume. But a node draws conclusions from the groups that a complete assignment omits, so it would have to collect the pages and would start no sooner.

**Cost.** A region that is lost during that call fails over after the call's timeout, which is 2 s plus 2 ms for each record. The region still fails over if the call breaks and its repetition ends after `region_timeout`.

**Tests.** `TestRegionDoesNotFailWhileItsOnlyNodeReceivesItsRecords` fails without the fix. `TestRegionFailsInTimeIfItsNodeNeverHasAllItsRecords` checks the bound.
`TestRegionDoesNotFailWhileABrokenAssignmentIsRepeated` is an expected failure. No fix of that case was tried: a broken call looks like the loss of the region, so waiting for its repetition would delay a real failover.
