# A region failed over while its only node received its records

**Found by** reading, after [the fix of the transfers' timeouts](transfer-times-out-as-a-whole.md).

**How it showed.** In the simulation, a restarted node whose assignment took 30 s lost its volume to the standby's region.

**Cause.** A node sends no heartbeat before it has its first assignment. A region was exempt from failure while a starting node had answered within 3 s, but the call with the assignment is answered only at its end.

**Fix.** That call lasts only while it makes progress, so it counts as contact with the region (`coordinator/first_assignment.go`). If it breaks, `region_timeout` counts from its end. The next calls carry no records until one is answered, so a lost region does not renew the contact. A new controller fails no region before its first call to each node there has ended.

The attempts get one minute together. A region whose nodes have no records by then cannot serve, so the two-minute recovery requires its failover.

**Rejected.** Dividing the assignment into pages would also let it resume. But a node draws conclusions from the groups that a complete assignment omits, so it would have to collect the pages and would start no sooner.

**Cost.** A region that is lost during that call fails over `region_timeout` after the call's timeout, which is 2 s plus 2 ms for each record. A failover can start up to 2 s later if an election has just ended.

**Tests.** `test/simulation/slow_assignment_test.go` and `broken_assignment_test.go`. `TestRegionDoesNotFailWhileItsOnlyNodeReceivesItsRecords` and `TestRegionDoesNotFailWhileABrokenAssignmentIsRepeated` fail without the fix, and the others check its bounds.
