# A node could not start with a lowered capacity after a crash

**Found by** an independent test of the store.

**Symptom.** After a kill and a change of `capacity` from 512 to 256 MiB, 6 of 18 nodes failed each start with `store capacity is exhausted`.

**Cause.** The start raised the limit of files only after the replay, whose merges need index segments.

**Fix.** The replay raises the limit for each segment that it needs, and writes the checkpoints that become due. Later checkpoints lower the limit again.

**Cost.** The files grow by the replay's index pages before they shrink.

**Test.** `TestReplayNeedsNoFreeSegmentsAfterTheCapacityIsLowered` fails without the fix.
