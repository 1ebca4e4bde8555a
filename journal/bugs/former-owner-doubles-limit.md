# A snapshot's reader at a former owner has limits of its own (open)

**Found by** an independent test of the clients.

**Symptom.** With a limit of 1 MiB/s, a snapshot's reader stayed connected through a switchover. It and the volume then each read 1.01 MiB/s. No data is affected.

**Cause.** Each node has its own `volumeLimiter`, and a former owner keeps serving its open snapshot connections.

**Why it is open.** No fix was tried. A shared limit needs new messages between the nodes. Closing those connections would fail each running backup at a
switchover, since readers such as `nbdcopy` do not reconnect. That is worse than the excess rate.

**Test.** `TestSnapshotReaderOfFormerOwnerSharesTheLimits` is expected to fail.
