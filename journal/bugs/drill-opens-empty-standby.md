# A drill opened an empty standby

**Found by** an independent test of the operator's tools.

**How it showed.** A switchover made the witness the standby while the owner could not reach it. A drill then read zeros and reported every write as lost, although a failover would have lost none.

**Cause.** A node opens a drill if its one range reaches the record's floor. The range was empty, and the floor was still 0.

**Fix.** The record that names a new standby raises the floor. The floor can be a second or two old, so the controller also refuses while the owner reports that only the witness has a copy.

**Test.** `TestDrillRefusesStandbyThatHasReceivedNothing` fails without the fix. The floor alone makes it pass. On real processes, the drill is refused as not complete.
