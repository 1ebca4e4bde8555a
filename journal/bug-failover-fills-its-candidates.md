# A failover filled its candidates, and could wait although its result fitted

**Found by** independent tests of full nodes.

**Symptoms.**
- A standby had missed overwrites, and had no room for both versions. The witness had none for the whole volume. The failover waited, both nodes filled up, and their other volumes got `ENOSPC`.
- A newly elected controller overestimated a trimmed volume, and let the full standby fetch although the witness had room.
- If the witness was promoted instead, the former standby kept the trimmed data. It was the only follower, so all writes got `ENOSPC`. An independent test of the clients found that.

**Cause.** The controller guessed which candidate had room, and a fetch went on until the store was full. It also kept the standby's older state until its end.

**Fix.** The candidate decides before it adds a version (`transfer/fetch_space.go`), and the controller's estimates are gone.
- If the sources' upper bound fits below 94%, the fetch starts. Evictable copies count as free, and running fetches reserve what they still need.
- Otherwise the candidate compares the sources' indexes with its own. If both versions do not fit, it unpins its ranges, applies the trims, and overwrites in place.
- If the result does not fit, it refuses, and the controller tries the next candidate. The order is the standby up to 97%, the witness up to 88%, and then each up to 100%.

**Why a sealed replica may unpin.** Only a forced recovery can commit a fork below a replica's horizon. Such a recovery now seals a second time, with `is_forced`, which the node stores.
Either that seal reports the unpinned ranges, or the node does not unpin in that epoch. An earlier controller sends no such seal, so unpinning waits for the cluster's version 3.

**Costs.**
- A fetch from a source's index takes one more round trip. A nearly full candidate first reads the index entries of all that it lacks.
- While it overwrites in place, the standby [has no state of its own](bug-full-standby-gives-up-its-state.md). The loss of the witness's disk in that time leaves nothing to promote.

**Tests.** `TestFailoverFreesAFullStandbyThatMissedTrims`, `TestFailoverOntoAStandbyThatMissedManyOverwrites` and `TestFailoverThatCannotFitFillsNoFollower` fail without the fix, as does
`TestFailoverOverwritesANearlyFullStandby` with real processes. The first replaces two tests that required the witness's promotion, and so the third symptom.
`TestWitnessFreesAnAbandonedFetch` used to wait until the fetch had filled the witness. It now interrupts a fetch that fits, and also checks the witness's confirmed range.

**What remains.** If the result fits on neither follower, the failover waits. No other node is made a candidate.
Before the seal, the relay can take a standby to its limit of 94%, as any catch-up can.
