# A full filesystem ended the node

**Found by** a review of the journal.

**Symptom.** If the filesystem filled before `capacity`, the node exited with `no space left on device`.

**Cause.** Every limit followed from the configured capacity. The segments that freeing space needs were only a count, and had no files.

**Fix** (`store/filesystem_space.go`).
- Each step of collection lowers the capacity in effect to the store's files plus the free space. A refused creation, as under a quota, counts as no free space.
  That replaces the limit which a start computed beside saved stores.
- The files for a checkpoint and a step of collection exist in advance, and the log leaves them. Commits without data may go further than those with data.
- If admitted records still do not fit, the node reopens its store instead of exiting.
- A start completes or removes a spare file whose allocation was interrupted.

**Failed attempts.**
- The start took the space of its run marker from a spare file. An empty witness has none, and did not start. A stopped node now keeps 4 KiB in `reserved-space`.
- A refused creation was retried after 1 s. One transient refusal then exhausted a busy store in `TestFailureOfAnyOperation`. Each step retries now.
- A follower whose capacity had fallen at once refused admitted writes although it had spare files. Overdue records now use them.

**Cost.** Up to five spare files instead of two, and 8 MiB more if segments are small. One `statfs` for each step. A filesystem that fills at once leaves the node far above 100%,
so much must be freed before it takes writes. A store of under five files has a smaller reserve, and can have to wait for free space.

**Tests.** `TestFullFilesystemIsAFullStore`, `TestCapacityReturnsWithTheFreeSpace` and `TestCommitBeyondAFullFilesystemLeavesAStoreThatStarts` fail without the fix.

Three real nodes ran on a tmpfs each: 256 MiB of capacity on 150 MiB, and 16 GiB on 500 MiB. The volume filled them, or other files filled all three at once while the cluster was idle or busy.
No node exited in the six runs. Five got `ENOSPC`, read everything after a kill and after a stop, trimmed, deleted the volume and wrote again.
The sixth lost a connection, got `ENOSPC` and read everything, but did not serve after the kill. An idle store measures only every 3 s, so the probable cause is
[writes that no follower could store](admitted-write-waits-for-space.md).
