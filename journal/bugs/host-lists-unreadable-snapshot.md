# A host listed an unreadable snapshot as serving

**Found by** an independent test of the clients, as a lead.

**Symptom.** After `volume update --tenant`, the old tenant's host listed the volume's snapshots as `serving`, and logged that the volume "was deleted".

**Cause.** A snapshot's proxy has no device that could end. It looks the snapshot up for each client, and told only that client the result.
A deleted snapshot therefore stayed `serving` too, until the host restarted.

**Fix.** The entry is `failed` while its last answered lookup found no snapshot. The host also looks it up every 30 s, which costs two calls.
The proxy keeps listening, so that a client gets the reason. A tenant must not learn whether another tenant has the volume,
so the device's error now names both causes.

**Test.** `TestSnapshotOfUnlistedVolumeIsFailed`.
