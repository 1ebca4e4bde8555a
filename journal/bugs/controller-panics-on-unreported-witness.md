# A controller panicked on a witness that had not reported

**Found by** the simulation, with seed 9711167 at e32d651e. 77829a80 has the same code.

**How it showed.** The controller panicked while it planned a group whose standby and witness shared a region.

**Cause.** It asked whether the witness's node could store the standby's copy. `CanStoreCopy` read that node's status, which is nil until the node has answered this controller.

**Fix.** A node without a status can store no copy.

**Cost.** None.

**Test.** `TestNodeWithoutAStatusCanStoreNoCopy`. The seed passes.
