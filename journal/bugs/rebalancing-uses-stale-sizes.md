# Rebalancing moved a copy to a node where it could not fit

**Found by** a run of the tests under heavy load.

**Symptom.** `TestFreedSpaceReachesAFullStandby` with two nodes failed once, with `ENOSPC` for a node's own volume.
With one or two clusters on a core, 3 of 45 runs failed: one with `ENOSPC`, one without the warning of a full node, and one with a standby that never caught up.

**Cause.** There were two.

- The controller compared a node's present fill with an older size of its groups. In one trace the node had 90 MiB, and its only large group 35 MiB.
  That standby moved to an equal node, and both nodes filled up. Such a move occurred in 43 of the 45 runs, including each one that failed.
- The test created its volumes once the resized nodes were ready. A node takes no replica until it has also heard another region, so both standbys often began on one node.

**Fix.** An owner or a standby leaves a node only by a size that was measured after a search had found the node above its limit.
The clocks differ, so that is the second measurement that arrives after the search. The test waits until the controller lists a resized node as up.

**Not chosen.** The live bytes that no measurement explains could count toward each group's size. A witness's large log would then keep every copy on its node.

**Cost.** The first copy leaves a filling node two measurements later, which is about 2 s.

A group that grew after its move had begun could still [leave that move unfinished](retired-standby-keeps-trimmed-data.md), until a later fix.

**Test.** `TestDepartureUsesASizeThatIsNewerThanTheNodesFill`.

## The first write to a full node
No standby moved in about 80 later runs, with up to three clusters on a core. In two of them, the first write to a west node's own volume still got `ENOSPC`, before any trim.
That had [another cause](catch-up-exceeds-its-limit.md).
