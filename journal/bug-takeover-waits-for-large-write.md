# A takeover waited for one large write

**Found by** the developer of [the limit of the unconfirmed log](bug-unbounded-unconfirmed-log.md).

**How it showed.** A promoted mirror served only after it had delivered a write of 32 MiB, which takes 17 s at 2 MB/s.

**Cause.** The fork included every record of the mirror, and a new owner serves only once the fork is confirmed.

**Fix.** A write above 2 MiB is answered only once it is confirmed, replies are in sequence order, and reads see only answered writes. So nobody has seen an unconfirmed large record or any later one. The mirror's seal lists its large records, and the fork ends before the first that no remote follower has (`coordinator/unanswered_writes.go`).

A wrong cut would lose an acknowledged write, so the fork stays whole in each of these cases:
- A remote follower is not sealed, is restored, or has restarted without hearing the owner since.
- The remote followers end below the floor, as after one has discarded its replica.
- The record is from an earlier epoch, or its owner runs the previous release, which answers large writes early.

**Cost.** The client resends the write, and the part that had crossed the link crosses it again. An owner's restart and a move to the standby still wait for the write.

**Tests.** `TestMirrorTakesOverWithoutAnUnconfirmedLargeWrite` fails without the fix. With it, the takeover behind 32 MiB at 1 MB/s took 4.3 s in one run. `TestPromotionOmitsOnlyLargeRecordsThatAreProvenUnconfirmed` covers the followers' cases. They replace the expected failure of the flow model, which had no recovery.
`TestRestartedOwnerServesWithoutAnUnconfirmedLargeWrite` is an expected failure. The same cut was not tried for an owner's restart.
