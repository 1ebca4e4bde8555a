# A drill opened at sequence 0, without a flushed block

**Found by** an independent test of the open leads.

**Symptom.** The link to the standby was cut before a synchronous volume's first write. The witness confirmed a flush, the owner crashed, and a drill started at once. It read zeros, although a failover would have kept the block.

**Cause.** The controller learned of confirmations only from the owner. It took the absence of an answer for the absence of writes.

**Fix.** An empty drill needs proof that the group is empty: the answer of a serving owner, or else a preview of the witness and the spare. If one of those does not answer, the drill is refused as unavailable.

**Cost.** One more round trip for the drill of an empty volume whose owner is down.

**Test.** `TestDrillRefusesEmptyStandbyAfterTheOwnersCrash`.
