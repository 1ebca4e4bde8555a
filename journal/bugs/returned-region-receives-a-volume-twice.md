# A returned region received a volume twice

**Found by** the runs of the whole fleet. It is partly open.

**How it showed.** The former owner returned with an empty disk. Its region backfilled 13 blocks for 5 changed ones, on two nodes.

**Cause.** A new standby began a whole copy on the emptied node, or on the witness's. The former mirror then joined as a learner, and the first to finish stayed.

**Fix.** A new standby goes to the region's former mirror, if its node is up and has room.

**What remains.** A former mirror that starts later still races with the first copy.

| Attempt | Result |
|---|---|
| Wait up to `node_timeout` for its node | Built and removed. The volume had no standby meanwhile, and its region became `active` without one |
| Pause the first copy while the learner runs | Not built. A stalled learner would stop the repair, which `TestReplacementThatFinishesFirstStays` forbids |

**Cost.** None.

**Tests.** `TestReturnedRegionReceivesOnlyTheChangesOfItsFormerMirror`, and the expected failure `TestReturnedRegionReceivesOnlyTheChangesOfALateFormerMirror`.
