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
