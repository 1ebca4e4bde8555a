# A catch-up in place waits for an idle store

**Found by** an independent test of the [fix that splits a large write](catch-up-exceeds-its-limit.md). The bug is older, and that fix made it worse. It was fixed in two steps.

**Symptom.** A standby of 128 MiB that held 99 MiB missed three overwrites of 16 MiB. Its catch-up paused for 25 s after about 2 MiB, while the volume was `degraded`.

| Code | Duration of the catch-up |
|---|---|
| a044907 | 27 s |
| Before writes were split | 6, 50 and 53 s |
| With split writes | Unfinished after 53, 60, 60 and 110 s |
| With the fix | 4 to 5 s in 7 of 10 runs, and 17 s, 21 s and over 10 s in the others. Seven of the runs had tracing |

**Cause.** Overwritten blocks stay live until the index merges its buffer. `needsPendingBytes` forces that only near 100% of the usable bytes, but a catch-up pauses at 94%.
It then waited for the store to become idle.

**Rejected experiment.** Forcing the merge from 90% took 12 s, or 5 s together with a wait for unapplied bytes. It changes the merging for ordinary writes, at a cost that nobody has measured.

**Fix.** A transfer whose insertions reach the limit calls `FreeOverwrittenBlocks` in `reclaimSpace`. The [relay's bug](relay-repeats-partly-inserted-write.md) gives the cost.

**After the first step,** a catch-up could still wait for an idle store in three cases.

- In two slow runs with tracing, the standby refused to unpin its ranges with `errResultTooLarge`, although its own count was exact. The likely cause is that the owner's `StoredBytes` includes the owner's overwritten blocks. A further `reclaimSpace` after the unpinning did not help, and was removed.
- `FreeOverwrittenBlocks` leaves up to 1/256 of the usable bytes, so a standby with less free space gains nothing.
- By the code, a catch-up that other writes pause between two replies does not call `reclaimSpace`. No run has shown this.

**Tests.** `TestCatchUpInPlaceFreesOverwrittenBlocks`. `TestCatchUpInPlaceWithinTheErrorOfTheLiveBytes` showed the second case, as an expected failure.

**Later.** [An admitted catch-up](full-standby-never-catches-up.md) no longer depends on the live bytes, which ended the remaining case and its expected failure. `TestCatchUpAtItsLimitNeedsNoIdleStore` shows that at 94% and 97%, and fails on the earlier code. A trace of its four seeds found no idle store during a catch-up, and each took within 0.4 s of the time on a node at 10%.
