# Three warnings used the capacity of a node's start

**Found by** an independent test of full nodes, by reading.

**Cause.** The warnings about provisioning, local copies and room for a failover added the capacities that the nodes had registered. A full filesystem lowers a capacity, and it returns without a restart.

**Fix.** They use each node's last status, as `node list` does. `TestProvisioningWarningUsesThePresentCapacity` fails without that.
