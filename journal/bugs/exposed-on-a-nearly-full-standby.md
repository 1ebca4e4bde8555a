# A volume stayed exposed although its witness had room

**Found by** a review of the journal.

**Symptoms.**
- A standby had no room for both versions of the blocks that it had missed, and the witness had lost them. The volume stayed `exposed` until an operator freed space.
- A witness with several ranges kept trimmed data for as long as the standby was away.

**Cause.** A witness never had a backfill. The standby may overwrite its state only while the witness completes it, and a trim frees an older range only once that is joined with the last.

**Fix.** In both cases the owner asks the witness to fill its gaps above the standby's first range, with the ordinary backfill. The volume is then `degraded`, and the standby catches up in place.
The witness starts only if an upper bound of the gaps fits below 89%. After a trim it may go to 94%, but only if the joined range is smaller than the present ones.

**Cost.** The witness holds what it would have held without its fault, so it reaches its limit as early. The bounds count whole subtrees of a large index, so a witness can decline gaps that would fit.

**Tests.** `TestExposedGroupRegainsProtectionOnANearlyFullStandby`, `TestFailoverUsesTheBackfillOfAWitness` and `TestTrimFreesTheOlderRangesOfAWitnessThatCanBackfill` fail without the fix.
`TestFullStandbyKeepsTheOnlyRemoteState` needs an exposed volume, so it now blocks the witness's backfill. [The cases without room](full-node-limits.md) remain.
