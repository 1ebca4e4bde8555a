# A clone lost a block that its source could repair

**Found by** an independent test of clones.

**Symptom.** One block was corrupt on the source's owner, and nothing had read it. A clone with its standby in the third region became `protected`, and that block gave `EIO` for good.
The source repaired its own block at the next read. A corrupt block on a promoted standby had the same effect during the home region's outage.

**Cause.** A repair asked only the clone's replicas. They had all copied or attached the same corrupt block, so the new standby got a placeholder.

**Fix.** The rule is that a clone is served only with two independent sources of each block, or after each block has been read.

- A pending clone that cannot repair a block asks the source's owner for it. That owner repairs its own block first, and lists it as damaged if it cannot, so the source keeps every replica that may have it.
  The controller keeps the owner's name and epoch in the clone's record, since the source may move during a long copy.
- While a replica of the source does not answer, the copy fails instead of sending a placeholder after 30 s. That timeout protects a failover, which a pending clone does not have.
- No follower attaches a base from a source with known damage. Its backfill reads every block. The controller excludes the followers too, because a replica that answers a repair without a good copy lists no damage.
- The source and its snapshot are not deleted while the clone is pending. An independent test of the first fix found that gap: it deleted the snapshot during the copy, and overwrote the block.
  A deletion that a controller plans before it has seen the clone's record still passes. The clone then reports the block as corrupt.

**Options.** The store could name the layer of a corrupt block, and the clone could repair it through its node's replica of the source. That replica leaves when the source moves, and a backfilled mirror has none.
Refusing the clone of a damaged source would have prevented the rescue of its other blocks.

A served clone does not ask its source. It loses a block only if its own copies are all corrupt at the same address, like any volume.

**Cost.** None without corruption. With it, the clone waits for an absent replica, or for a copy across the WAN. A node of 77829a80 refuses the request, so the clone waits for its upgrade.

**Tests.** `TestCloneRepairsABlockFromItsSourcesStandby`, and the six other scenarios of `clone_repair_test.go`.
