# Drains during a region's outage gave a false `exposed`, and no reason

**Found by** an independent test of the operator's tools.

## The new owner's drain

**Symptom.** The volume became `exposed` although its remote replicas had no hole, and `snapshot create` failed at its timeout.

**Cause.** The successor's full copy suspends the absent standby. That standby is the old owner, which no later owner has heard, so its `retained_end` was 0.

**Fix.** Without a counted standby, the state uses the proof that snapshots use: an old owner that has not returned holds the log through its report's fork.

**Rejected.** Counting that old owner beside a new, empty standby would hide that standby's `exposed`.

**Tests.** `TestCopyOfOldOwnerCountsAfterDrainOfNewOwner` failed without the fix. `TestCopyOfOldOwnerDoesNotCoverLostWitness` checks that a real hole is still `exposed`.

**An unheard standby.** If the owner restarts while the standby is away, no report proves the standby's end. [`is_remote_prefix_whole`](../remote-prefix.md) covers that (`TestCopyOfUnheardStandbyCountsAfterDrain`). Storing the end when the standby times out would miss a restart before that timeout, so it was not built. Storing the fork as `retained_end` was rejected too: snapshots treat that field as proof of a remote copy, and the fork is only an assumption. Using the assumption for the state alone would change the label, and snapshots would still wait.

## The witness's drain

**Symptom.** `node drain` failed with "no progress", while `volume show` named another witness.

**Cause.** The retired witness rightly keeps its ranges until the volume is `protected`, and nothing said so.

**Fix.** The node's `blocked_reason`, which the command prints, names the volume. The drain still waits. `TestDrainOfWitnessDuringOutageNamesItsReason` failed without the fix.
