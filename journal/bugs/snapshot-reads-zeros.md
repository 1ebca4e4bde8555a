# An open snapshot read as zeros

**Found by** an independent test of replicas and relays, on a044907.

**How it showed.** A reader kept a snapshot open on a former owner. That node became the witness, relayed its ranges and dropped them. Every later read succeeded with zeros: `nbdcopy` exited 0 with 47 of 48 MiB wrong.

**Cause.** The store reads a block without a version as zeros, and never looked at its ranges. Each caller that removed data had to close the affected handles. `discardRelayedRanges` did not, and neither did `RemovePinsInside` for drills.

**Fix.** Every read, block status, list of changes and digest names its sequence, and the store returns `ErrNotRetained` unless its first range holds that state (`store/held_state.go`). A handle that gets this error, or whose pin is gone when its read ends, is disconnected. Both callers also close their handles at once. Only the checks of the simulation and the store's model read a replica with holes, through `InspectBlocks`.

**What went wrong.** The first scenario passed without the fix. It wrote after the link's cut, which replaced the relay's pin and so closed the handle.

**Cost.** One comparison for each read. It was not measured.

**Tests.** `TestStoreRefusesStateThatItDoesNotHold` and `TestSnapshotReaderIsDisconnectedWhenTheRelayDropsItsData` fail without the fix. On real processes, 0 of 105 reads were wrong, and the connection closed.
