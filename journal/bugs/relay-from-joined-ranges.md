# A relay copied a state that its source no longer had

**Found by** seed 161 of the simulation, after an unrelated change of timing. A standby held (0, 135], with a block of zeros instead of the write of sequence 99. It was not reproduced on real processes.

**Cause.** The witness had offered the ranges (0, 135] and (137, 137], with a horizon of 137. The end of a range keeps its state, so the standby trusted the scan while that horizon stayed the same. The witness then closed its hole, and discarded the version that sequence 137 overwrites. The standby was wrong until it had received 137, which only a forced promotion would have exposed.

**Fix.** A scan's reply names the end of the source's range. If that has grown beyond an offered end below the horizon, the reader applies the rule for a raised horizon. A source of 77829a80 sends no such end.

**Test.** `TestFetchRefusesASourceThatHasJoinedItsRanges`, which fails without the fix.

**Cost.** Such a relay starts again with the next offer.
