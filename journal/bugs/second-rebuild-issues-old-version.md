# A second rebuild could issue a version below a node's

**Found by** an independent test of the operator's tools, by reading. It was not shown on real processes.

**Symptom.** In a package test, one node had epoch 1 at version 1,020 from a forced rebuild, and another had epoch 2 at version 5. The rebuilt record had version 1,005, which the first node would ignore.

**Cause.** The margins were added to the record with the highest epoch alone.

**Fix.** The version, the next epoch and the last snapshot and volume IDs start from the highest value in any record of the group.

**Test.** `TestRebuildExceedsTheCountersOfEveryRecord` failed without the fix. `TestRebuildKeepsTheNewestRecordsAndIdentities` now expects 1,009 instead of 1,008, since one of its nodes has version 9.
