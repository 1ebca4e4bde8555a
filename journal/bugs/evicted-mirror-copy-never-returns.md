# An evicted mirror's copy never returned at the documented size

**Found by** the end-to-end test of an outage's whole cycle.

**How it showed.** After a node's restart of 2 s, one or two of 168 volumes had no mirror's copy for good. The region's nodes held 83.3%, 84.2% and 85.6%, and the first was the volume's owner.

**Cause.** The data fills 84% of the usable space, and a copy started only within 85%, although it may stay up to 87%. One point is less than a volume of the documented 2% of a node. Where there was more room, it was on the owner's own node.

**Fix.**

- A mirror's copy starts at up to 86%.
- If it fits on no node, up to four other copies leave the node that lacks the least: mirrors first, then standbys. They move only if together they end the shortage, so the moves cannot cycle.

A handover to the mirror would also have used the owner's room, but needs the copy that is missing.

The cycle's test then passed 10 runs of 10, with up to three at once on four cores.

**Cost.** A new copy is one point from its eviction instead of two. The moves copy data within the region.

**Tests.** `TestOtherCopiesMoveToMakeRoomForAMirror`, `TestEvictedMirrorCopyReturnsOnceItFitsWithAMargin` and `TestOutageCycleAtTheDocumentedDiskSize`.
