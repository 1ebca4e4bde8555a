# Garbage collection throttled writers while the disk was idle

**Found by** an independent study of the burst. Collection caused a third of all waiting, and its throttled nodes held `maintenanceMutex` for half of the time.

**Cause.** Each step waited five times for that mutex, and so for the index's requests, merges and checkpoints. It then read the tables of its targets one after another. Writers stopped at 1/128 of the capacity, although five times as much could be spared.

**Fix.** The holder of the mutex plans the victims and installs the copies (`collection_queue.go`), and another caller reads the tables ahead. A burst borrows the soft reserves (`space_loan.go`), at a falling rate (`space_pacing.go`). [Garbage collection in a burst](../collector-burst.md) has the measurements.

**Bugs in the first fix.** Reading it showed that planned victims did not end a blocked state, so the store could stay exhausted and report `SpaceFull`. `TestPlannedVictimEndsExhaustion` shows it. It also [hung the engine](collector-spawns-tasks-without-end.md).

**Tests.** `TestCollectionRunsDuringARequestOfTheIndexStep`, `TestQueuedCopiesSurvivePowerLoss`, `TestBurstBorrowsSpaceAndCollectionRepaysIt`.

**Cost.** Two more threads while collection is behind. A restart during a loan writes more slowly until the store has read its index.
