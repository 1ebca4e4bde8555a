# A burst of overwrites got `ENOSPC` on a half-empty store

**Found by** an independent test of the core.

**Symptom.** A volume of 200 MiB on nodes of 512 MiB got 480 overwrites of 1 MiB at once, on links of 20 MB/s. About 200 of them failed.

**Cause.** An overwritten version stays live until the overwrite is confirmed. The unconfirmed log filled the owner's store, which then refused writes.

**Fix.** The [limit of the unconfirmed log](unbounded-unconfirmed-log.md) ended the reported case, but not the same burst on a fast link in the simulation.
A group with over 64 KiB beyond its horizon now also waits while the node's retained log exceeds half of its free space.
It stops waiting after 3 s without a confirmation, so a full cluster still refuses writes.

**Cost.** On a nearly full node, a busy volume has less log in flight.

**Test.** `TestBurstOfOverwritesDoesNotFillTheStore` fails without the second rule. The original script had no error in two runs.
