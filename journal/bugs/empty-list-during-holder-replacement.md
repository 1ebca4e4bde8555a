# A complete report listed no lost write while its holder was replaced

**Found by** simulation seed 401010733, the only failure among 20,000 fresh seeds.

**Symptom.** `ListLostWrites` succeeded with an empty or shortened list just as a drain replaced the node that it had asked. No write was destroyed.

**Cause.** The node described its archive, deleted it on the new record, and then read it. A missing archive reads as the end of the list.

**Fix.** The node describes the archive after the read. A deleted one has no range, so the controller asks the other holder.
A copy between nodes already compared its count with the report's.

**Test.** `TestLostWritesAreListedWhileTheirHolderIsReplaced` lists every 2 ms during a drain. Without the fix, one listing has 0 of 2 writes.
