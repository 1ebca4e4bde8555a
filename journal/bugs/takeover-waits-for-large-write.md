# A takeover waited for one large write

**Found by** the work on [the limit of the unconfirmed log](unbounded-unconfirmed-log.md).

**How it showed.** A promoted mirror served only after it had delivered a write of 32 MiB, which takes 17 s at 2 MB/s.

**Cause.** The fork included every record of the mirror, and a new owner serves only once the fork is confirmed.

**Fix.** A write above 2 MiB is answered only once it is confirmed, replies are in sequence order, and reads see only answered writes. So nobody has seen an unconfirmed large record or any later one. The mirror's seal lists its large records, and the fork ends before the first that no remote follower has (`coordinator/unanswered_writes.go`).

A wrong cut would lose an acknowledged write, so the fork stays whole in each of these cases:
- A remote follower is not sealed, is restored, or has restarted without hearing the owner since.
- The remote followers end below the floor, as after one has discarded its replica.
- The cluster is being upgraded, since a follower of the previous release does not report such a restart.
- The quorum was rebuilt in this epoch, and may have lost the floor.
- The record is from an earlier epoch, or its owner runs the previous release, which answers large writes early.

**Cost.** The client resends the write, and the part that had crossed the link crosses it again.

**Tests.** `TestMirrorTakesOverWithoutAnUnconfirmedLargeWrite` fails without the fix. With it, the takeover behind 32 MiB at 1 MB/s took 4.3 s in one run. `TestPromotionOmitsOnlyLargeRecordsThatAreProvenUnconfirmed` covers the followers' cases. They replace the expected failure of the flow model, which had no recovery.

## Restarts and switchovers
A review of the known issues extended the cut to every lossless recovery. It now precedes the fetch, which is where a switchover waited.

**That lost data.** The owner listed each large record at its append, and the followers' seals decided whether it was answered. An independent test of the fix crashed the owner after the reply to a FUA write of 3 MiB, and restored the disk of a standby of a044907. The intact owner cut the write, without a report.

**Now** an owner that answers the seal loses only the records that it lists itself. It makes that list when it is fenced, from the records that it has not answered. The followers' seals can only prevent a cut. The mirror's list counts only if the owner is absent, and is empty during an upgrade.

**Open.** A restarted owner has no list, so it waits for the write again. A proof after a crash would need a durable write between each confirmation and its reply, and a restore of the owner's disk would falsify even that.

**Tests.** `TestOwnerListsOnlyLargeRecordsThatItWillNeverAnswer`, `TestMirrorListsNoLargeRecordDuringAnUpgrade` and the owner's cases of the coordinator's test cover the loss. `TestSwitchoverOmitsAnUnconfirmedLargeWrite` covers the cut. `TestRestartedOwnerServesWithoutAnUnconfirmedLargeWrite` is an expected failure.
