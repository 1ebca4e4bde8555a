# A tenant's snapshot connections timed out in a large cluster

**Found by** an independent test of the clients.

**How it showed.** With 4,000 volumes, 16 of 16 simultaneous connections to a tenant's snapshot failed, and a restarted host served none of its 64 snapshots after 125 s.

**Cause.** A tenant's `ListSnapshots` listed the whole cluster three times to check ownership, and those listings take turns.

**Fix.** If the target is one of the tenant's volumes, as it is for every connection, only that volume is looked up, before and after the listing. A listing by group, or of all snapshots, still lists the cluster.

**Test.** `TestSnapshotsOfOneVolumeNeedNoListingOfTheCluster` fails without the fix. In one run of each script, 16 readers connected in 0.36 s, and 64 snapshots were served after 2 s.
