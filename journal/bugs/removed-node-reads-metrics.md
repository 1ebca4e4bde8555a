# A removed node's certificate could read metrics

**Found by** an independent test of the guards.

**Symptom.** The certificate of a removed node read `/metrics` of the other nodes.

**Cause.** The control address checked only the role.

**Fix.** A node's certificate reads metrics only if it is the server's own, or the controller lists that node.

**Cost.** Until a node knows its peers, their certificates are refused too. The health endpoints still check only the role.

**Test.** `TestOnlyListedNodesReadMetrics`.
