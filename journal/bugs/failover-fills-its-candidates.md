# A failover filled its candidates

**Found by** independent tests of full nodes.

**Symptoms.**
- A standby had missed overwrites, and had no room for both versions. The witness had none for the whole volume. The failover waited, both nodes filled up, and their other volumes got `ENOSPC`.
- A newly elected controller overestimated a trimmed volume, and let the full standby fetch although the witness had room.
- If the witness was promoted instead, the former standby kept the trimmed data. It was the only follower, so all writes got `ENOSPC`. An independent test of the clients found that.

**Cause.** The controller guessed which candidate had room, and a fetch went on until the store was full.

**Fix.** The candidate decides before it adds a version (`transfer/fetch_space.go`), and the controller's estimates are gone.
- If the sources' upper bound fits, the fetch starts. Evictable copies count as free, and running fetches reserve what they still need.
- Otherwise the candidate compares the sources' indexes with its own. Trims alone need no space.
- If both versions do not fit, it refuses, and the controller tries the next candidate. The order is the standby up to 97%, the witness up to 88%, and then each up to 100%.

**Failed attempt.** A standby with room only for the result [overwrote its state in place](failover-overwrites-its-standby.md).

**Cost.** A fetch from a source's index takes one more round trip. A nearly full candidate first reads the index entries of all that it lacks.

**Tests.** `TestFailoverFreesAFullStandbyThatMissedTrims`, `TestFailoverUsesAWitnessThatHoldsTheTrimmedGroup` and `TestFailoverThatCannotFitFillsNoFollower`, and
`TestWaitingFailoverLeavesTheStandbysNodeWritable` with real processes. `TestWitnessFreesAnAbandonedFetch` interrupts a fetch that fits, and `TestFullWitnessFreesAnAbandonedFetch` one that has filled the node.

**What remains.** Each case has a test that is expected to fail.
- If both versions do not fit on the standby, nor a whole copy on the witness, the failover waits: `TestFailoverOntoAStandbyThatMissedManyOverwrites`. No other node is made a candidate.
- If the witness is promoted, the former standby keeps its older copy, and has little room for the new log: `TestPromotedWitnessAcceptsOverwritesBesideANearlyFullStandby`. That copy is the only one outside the new owner's region.
- Before the seal, the relay can take a standby to its limit of 94%, as any catch-up can. A volume with no other live follower then gets `ENOSPC`: `TestRelayThatCannotFitLeavesSpaceForOtherGroups`. No fix was tried.
