# A takeover waited for one large write

**Found by** the developer of [the limit of the unconfirmed log](bug-unbounded-unconfirmed-log.md).

**How it showed.** A promoted mirror served only after it had delivered a write of 32 MiB, which takes 17 s at 2 MB/s.

**Cause.** The fork included every record of the mirror, and a new owner serves only once the fork is confirmed.

**Fix.** A write above 2 MiB is answered only once it is confirmed, replies are in sequence order, and reads see only answered writes. So nobody has seen an unconfirmed large record or any later one. The mirror's seal lists its large records, and the fork ends before the first that no remote follower has (`coordinator/unanswered_writes.go`).

A wrong cut would lose an acknowledged write, so the fork stays whole in each of these cases:
- A remote follower is not sealed, is restored, or has restarted without hearing the owner since.
- The remote followers end below the floor, as after one has discarded its replica.
- The quorum was rebuilt in this epoch, and may have lost the floor.
- The record is from an earlier epoch, or its owner runs the previous release, which answers large writes early.

**Cost.** The client resends the write, and the part that had crossed the link crosses it again.

**Tests.** `TestMirrorTakesOverWithoutAnUnconfirmedLargeWrite` fails without the fix. With it, the takeover behind 32 MiB at 1 MB/s took 4.3 s in one run. `TestPromotionOmitsOnlyLargeRecordsThatAreProvenUnconfirmed` covers the followers' cases. They replace the expected failure of the flow model, which had no recovery.

## Restarts and switchovers
A review of the known issues extended the cut to every lossless recovery. It now precedes the fetch, which is where a switchover waited.
The owner lists its unconfirmed large records in the replica's metadata, so its seal names them after a crash too. That costs one write of the metadata for each write above 2 MiB.

The cases above cannot be cut after a crash. The owner stores nothing between a confirmation and its reply, so its disk is the same whether or not the absent follower has confirmed the write.

`TestRestartedOwnerServesWithoutAnUnconfirmedLargeWrite` and `TestSwitchoverOmitsAnUnconfirmedLargeWrite` fail without the change.
The simulation's volumes are too small for a large write, so 900 seeds also ran in a build where every write above one block is large. All passed.
