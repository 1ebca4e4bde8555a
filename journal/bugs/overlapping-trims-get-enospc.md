# Overlapping trims got ENOSPC on a full node

**Found by** the simulation, once it accepted `ENOSPC` only for the documented reasons. It had accepted every `ENOSPC` in a run that fills a disk. Three of 300 seeds of `TestRandomFaultsOnFullNodes` showed it.

**Symptom.** A trim or write-zeroes of whole blocks failed with `ENOSPC` when an earlier, still waiting one covered the same blocks. The manual says that a trim of trimmed blocks succeeds.

**Cause.** The owner looks up a batch of waiting zeroings at once, and skipped only those behind an overlapping write. The second trim therefore counted as covering data.
At its admission the first had freed that data, so its only effect was one more index version, which is growth.

**Fix.** A zeroing is not looked up while any earlier waiting request overlaps it.

**Cost.** Overlapping zeroings need one lookup each. Others still share a batch.

**Test.** `TestOverlappingTrimsSucceedOnAFullOwner`.

## What the check accepts

`checkSpaceRefusal` needs a node of the group at 90%, and a hole or one of the manual's three reasons. It is still wider than the manual in three ways:

- Any snapshot or pin of the group permits the refusal, whichever blocks it holds. So does a block that a clone has inherited, even after its fill, and any block of a group that is a clone's base.
- A node counts as full, and a follower as unreachable, for 5 s afterwards.
- A zeroing that covers one block in part and also a hole may be refused. It replaces as much data as it stores, but adds an index version. Six of 450 random runs on full nodes had such a refusal.
