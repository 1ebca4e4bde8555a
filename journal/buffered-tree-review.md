# Review of the buffered tree, the migration and the reuse of slots

The review read all of `internal/store` outside its tests, measured coverage, and added a randomized test of a nearly full store.
It found no lost or wrong block, and two faults of progress.

## Collection cycled over the pages of its own checkpoints
A store reported `SpaceFull` with 21.3 MB live of 25.5 MB usable. An idle store kept 14.0 MB of files for 4.2 MB live.
d70e919 also reports `SpaceFull` early under this load, in 9 of 48 seeds.

When segments were short, or the store was idle, each emptied segment caused a checkpoint. If a checkpoint took about one
segment, it left the previous one with a single live node, which made that the best victim. Collection never selected a data
segment, and stopped at its limit of victims. All observed cases had segments of 64 KiB.

| Option | Result |
|---|---|
| Alternate between index and data victims | Not built: it would copy nearly full data segments while the index has the garbage. |
| Wait until a checkpoint releases twice its size | Failed in one migrated store: 29,778 bytes took 36,864 with their padding, more than half a segment. |
| Wait until it releases four times its padded size | Chosen. Pages can occupy twice their size, and half of an index victim can be live. |

The wait applies only while collection is running and can proceed. Its effect on throughput was not measured.

## Each new target restarted the reads of its segment
A read was stale once collection began to fill any segment that it touched, even if none of its blocks had died. A large read of
a randomly written volume touches most cold segments, and returns an error after 64 attempts. The test shows the restart; the
error follows from the code. A read is now stale only if its lookup preceded the checkpoint that freed the slots.
Accepting any block with the right checksum was rejected: different blocks that end with their own CRC-32C have equal checksums.

A read whose 64 attempts each span a checkpoint can still fail, as it could before slots were reused.

## Tests
- The simulation reached the reuse of slots and eviction, but no tree with two levels. A third of its seeds now has leaves of 4 versions.
  The scenarios keep full leaves: with small ones, `TestScrubFinishesAcrossRestarts` finished no pass in its 20 restarts.
  The seeds still reach neither `CutTree` nor the eviction of descriptors. The store's tests reach both.
- `TestNearlyFullStoreMatchesModel` runs the model beside a volume that fills 70 to 88% of the usable bytes, with power losses, 1 KiB to
  1 MiB of index memory and as few as 4 descriptors. 200 seeds pass. Before the fix, 6 of 40 stayed full.
- `TestCrashDuringConcurrentCollection` now also reads from the running store.
- Once, d70e919 wrote 39 stores with that load, the even seeds up to `SpaceFull`. All matched the model during and after their migration, with
  up to 8 power losses each. An empty leaf of version 1 is never read, so the scrub and `checkAccounting` do not visit it before its conversion.
- `IndexMemoryBytes` omits the scratch arrays of a merge and the targets' copies of their bitmaps. One batch and one checkpoint interval bound them.
  While free segments are at the reserve, dirty nodes can exceed it until the next checkpoint.
