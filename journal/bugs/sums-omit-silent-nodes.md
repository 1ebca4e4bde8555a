# Two sums counted a silent node as 0 after an election

**Found by** an independent test of the status. 77829a80 has it too.

**How it showed.** A node was down, and the active controller changed. `lag_breach_count` fell from 1 to 0, and a tenant's `used_bytes` from 16 MiB to 0.

**Cause.** Both add what the nodes have reported to the present controller, and could not be absent.

**Fix.** Each is absent while a part is unknown, like `full_copy_count`. `min_lag_breach_count` has the known part. Storing the count in each node's record would keep it known, but not the list of breaches or the volumes' sizes.

**Cost.** Scripts must accept `null`. A new volume makes its tenant's usage unknown until its owner has measured it.

**Tests.** `TestSumsOverASilentOwnerAreUnknownAfterAnElection` and `TestPageShowsUnknownCountsAsUnknown`.
