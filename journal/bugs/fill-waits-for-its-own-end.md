# A clone's fill waited for space that only its end would free

**Found by** a review of [clones](../clones.md), as a known issue.

**How it showed.** A source of 38% of a node was overwritten during the fill of its clone. The fill stopped at 91% for good, although both volumes together take 76%.

**Cause.** A base pinned its source's whole tree until the fill's end. The node therefore needed room for three versions of each block.

**Fix.** The store frees the source's replaced data behind the fill's cursor (`store/base_release.go`), if no snapshot and no other base needs that state. The fill reserves only what it adds beyond that. The node's fill then rises steadily to its final value.

Nothing is logged, so the format is unchanged. After a restart the pin covers the whole tree again, with gaps behind the cursor. No reader reaches a gap, since the clone has its own version of each such block. That does not hold for a block that was zeroed in the source, which the fill does not copy, so the zeroed runs stay.

| Other option | Why not |
|---|---|
| Log the cursor, and let readers skip the layer behind it | It needs a new store format |
| Release the base one volume at a time | It would pass the test, whose group has many small volumes, and help no single volume |
| Let the fill's reservation delay or refuse the source's overwrites | They would stop for the rest of the fill, which is minutes for 200 GiB |

**Measured** on real processes, one run each: nodes of 256 MiB, a source of 82 MiB that was overwritten from its end, and `backfill_rate: 3MiB`. Both fills ended after 28 s at a peak of 76%. Before, both were unfinished after 71 s at 91%.

**Cost.** After each 1/256 of the node's usable space, a fill waits for one commit and for a sweep of the source's leaves in that part. Its effect on the rate of a large fill was not measured.

**Tests.** `TestFillEndsAlthoughItsSourceIsOverwritten` fails without the fix. `TestBasesMatchModel` now frees at random points among crashes, cuts and chains of clones. It passed 200 seeds, and fails without each of the four conditions.

## The first fix was incomplete

**Found by** an independent test of copies and clones. The node stayed at 92% and refused up to 78 of 164 overwrites if the source and the clone were both overwritten ahead of the cursor. It did so too if the source was deleted, a new volume took its space, and the clone was overwritten.

**Cause.** Nothing was freed ahead of the cursor, although no reader needs a base's block that the clone has overwritten. And the newest version of a block always stayed, even in the tree of a deleted source.

**Fix.** While less than an eighth of the node is writable, the fill walks the clone's index from its cursor. It frees the base's data wherever the clone's oldest retained state has a version of its own (`FreeOverwrittenBase`). That is the condition under which a scan omits the block. In a detached tree, only pins retain a version, and the fill's reservation counts on that space.

| Other option | Why not |
|---|---|
| Let the fill take a chunk that frees as much as it adds | Overwrites that begin at the volume's end leave chunks at the cursor that free nothing |
| Let the fill continue above 91% | It would only move the point at which it stops |

**Measured** on real processes, one run of each trigger: no overwrite was refused, and the nodes ended at 76%.

**Cost.** The walk takes at most 1/21 of a fill's time, and rewrites leaves only where it finds data to free. A deleted source's leaves are rewritten as the cursor passes. Neither was measured on a large volume. Overwrites that outrun the walk can get `ENOSPC` until its next pass.

**Tests.** `TestFillEndsAlthoughSourceAndCloneAreOverwritten` and `TestFillEndsAlthoughItsSourceIsReplaced` fail without the fix. `TestBasesMatchModel` also frees ahead of the cursor.

**Still open.** A state that two unfilled clones share is freed by neither, so both fills can lack the room to end (`TestFillsOfOneStateEndAlthoughAllAreOverwritten`). A fix must free the blocks that every such clone has, and let the fills advance in turns. It was not attempted.
