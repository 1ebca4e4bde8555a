# A removed node took its region's only tombstone with it

**Found by** an independent test of the fixes, by reading.

**Symptom.** A standby missed a deletion, the witness was removed, and the home region and the quorum were lost. In the simulation, the rebuild selected the deleted group, and then refused because its record names the removed node. Only `--force` skips that check.

**Cause.** Only a group's own nodes and new stores got its tombstone.

**Fix.** The assignment that tells a node of a removal carries every tombstone, unless all nodes have applied all deletions. A node that has not received it still lists the removed node, so a rebuild without that node refuses.

**Cost.** 8 bytes for each tombstone, once for each node and removal.

**Test.** `TestDeletionThatStandbyMissedSurvivesRemovalOfWitness` failed before the fix.
