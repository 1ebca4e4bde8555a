# A slow node left its region without room for new copies

**Found by** a test of the documented size with slow disks, as a known issue without a test.

**How it showed.** During a region's outage, the only room for a rebuilt standby was on a slow node. The volume kept one full copy until that node recovered.

**Cause.** The placement offers no slow node, also for a volume's only remote copy.

**Fix.** While only one remote region is up, a slow node gets the rebuilt standby if no other node has room.

**Cost.** Beside a nearly full witness, that volume's writers then follow the slow node's pace.

**Test.** `TestStandbyIsRebuiltOnASlowNodeIfNoOtherHasRoom` fails without the fix.
