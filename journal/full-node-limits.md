# Which waits on full nodes no design removes

A review listed the known issues of full nodes. Each was either fixed, or is shown here not to fit. Fills are parts of a node's usable space.

The rule of [discards](node-discards.md) bounds every option: a node gives up a state only if a reachable store has all of it, and the last remote copy stays.

## A failover waits if neither follower has space

Let the standby have F free, and have missed M of new blocks and overwrites. The witness has W free, and lacks L of the group.

The new owner needs every block on one node. The witness needs L, and the standby M beside the versions that those writes replace. So the failover waits exactly if M > F and L > W, with both nodes counted up to 100% and without what they can evict. In the test, F and W are 15%, M is 30% and L 25%.

Only an overwrite in place would need less. The owner's region is lost, so the standby's state is then the only whole one, and it would be gone before the next is complete. If the witness fails meanwhile, the volume is lost. That [was built and undone](bugs/failover-overwrites-its-standby.md). Serving from both nodes at once would need no space, but reads have one owner.

A volume of the documented 2% of a node has M of at most 2%, and a fetch may use the 3% that no new data can take. Its volumes fetch in turn, and each frees its older versions. The wait therefore needs a larger volume, or missed growth that exceeds a node's free space.

## An outdated copy fills the only follower

After the witness's promotion, the former standby has the only state outside the owner's region. It must keep that until its catch-up is complete, so each missed or new overwrite needs a second block. In the test the node is at 85%, and has missed 27%: 112% do not fit. Dropping the state would make room, and leave the volume with one copy.

If the missed writes are new blocks, as in the test of a relay with 80% and 40%, even one version does not fit.

One part of this is still a bug. The catch-up starts although it cannot finish, and takes the node to 94%. Those 9 and 14 points would have served writes, also of other volumes. A fix must measure both versions before the catch-up, and must not unpin sooner than today. It was not built.

## A returning standby keeps its region `resyncing`

`active` says that another region may be lost. That needs a whole copy outside the owner's region. If another node of the region has room, the standby moves there (`TestReturningStandbyWithoutRoomMovesWithinItsRegion`). If none has, and the third region is full or unreachable, no store outside the owner's region can hold the group: in the test, 84% and 20% of missed new blocks exceed 94%. The region is then rightly `resyncing`, and becomes `active` once space is freed (`TestRegionWithoutRoomIsActiveOnlyOnceSpaceIsFreed`).

## A trim does not free a witness's older ranges

This is no limit, and stays a bug. The witness could unpin its ranges as a standby does. But the relay reads no unpinned range, and the witness's hole may contain a snapshot that it does not know. It was not attempted.

## The estimates of a transfer

The review counted five estimates of whether a transfer fits. All now reserve from one `capacity.Allocator`, and a catch-up's separate reservation is deleted. Four measurements remain, because they answer different questions.

| Transfer | Measures | Why |
|---|---|---|
| A first copy | The source's estimate, within the difference of both sizes | It replaces nothing |
| A catch-up in place, and a recovery's fetch | The source's extents against its own index (`compareExtents`), with different pins | Most blocks replace others |
| A witness's backfill | The source's estimate minus its own | It may join ranges to shrink |
| A clone's fill | The base's blocks, minus what it frees of the source | It has no source node |
