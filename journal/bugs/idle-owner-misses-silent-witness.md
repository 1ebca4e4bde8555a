# An idle owner did not notice a silent witness

- **Found by:** the simulation's check of skipped ticks, at seed 7677 of `TestRandomFaultsWithClones`. It needs no clone.
- **How it showed:** a panic, "missed activation", in an idle group with a full witness and a spare.
- **Cause:** the owner exchanges the two after 400 ms of silence. `peerCondition`, whose change activates idle owners, had only the longer timeouts of the lease and of reachability.
- **Effect outside the simulation:** no panic, since that check is off. The exchange came with the next write, or with the next of those timeouts.
- **Fix:** `peerCondition` includes `peer.isAvailable`, the predicate that the exchange uses.
- **Test:** `TestSilenceOfPeerActivatesIdleOwners`.
