# Where a recovery's time goes on the fleet

## Questions, written before the runs
1. Four volumes reported a lag of 5.3 s after a takeover in the [fleet's burst](fleet-time.md#faults-in-the-burst-1). Did their writes stay in one region that long?
2. When have half, 90% and the last of the volumes passed each step of a node's and a region's recovery in a burst, and why are the last ones last?
3. How long do a second node's loss during the outage and the failback take under load?

One machine cannot answer them. They need nodes whose own cores and disks are saturated while the controllers' and the clients' are not. A quarter of the fleet has the same load for each node, so it answers them first. The whole fleet then adds the controller's work for 1,333 volumes at once.
