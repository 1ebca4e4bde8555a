# An old reply cancels a newer tail offer

**Found by** a review of 77829a80, and shown by an independent test.

**How it showed.** The owner paused, resumed, acknowledged 8 writes and crashed. The standby then answered the offer from the pause. Writes of 8 s were lost with the region.

**Cause.** A reply deleted every offer of its group and epoch, whatever its end. The mirror offered once for each silence, so it never offered again.

**Fix.** The offer is derived from the mirror's state at each tick while the owner is absent. A reply only raises the end that is known to be stored. That also covers records that reach the mirror after its first offer, and a mirror that gets its role during the silence.

**Test.** `TestReplyToAnOldTailOfferKeepsTheNewOne`.

**Cost.** While an owner is absent, its mirrors visit its groups at each tick.
