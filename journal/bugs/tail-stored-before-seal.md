# A follower stores a buffered tail before its seal

**Found by** a review of 77829a80.

**How it showed.** In the simulation, a follower lost power between the commits of a seal with a buffered tail of 768 KiB. It returned unsealed, with 17 records that it had never confirmed.

**Cause.** `sealEpoch` appended the records first. A commit has a limited size, and a crash keeps a prefix of the mutations. The next seal counts an unsealed follower's records as confirmed, so an intact owner without one of them looks restored.

**Fix.** The records follow the metadata that has the seal.

**Test.** `TestFollowerStoresNoBufferedTailBeforeItsSeal`.

**Cost.** None.
