# A raised floor let a synchronous flush succeed without a remote copy

**Partly open.** **Found by** an independent test of the control plane, on real processes.

**Symptom.** The standby had timed out, and one write had not reached the witness. The owner restarted, the witness returned with an empty disk, and the owner restarted again. A synchronous flush then succeeded, while the volume was `exposed`. After the loss of the home region, the failover waited, and `promote --force` lost the write.

**Cause.** To name the witness again, the controller raised the floor to the fork, since the lost store might have confirmed that much. The floor bounds later forks, but it is also the next owner's initial `confirmed`. The [fix for an emptied witness](emptied-witness-grants-no-lease.md) extended this from records that count no remote follower to those that count an absent one.

**Fix.** While the record counts a remote follower, the removal ends only if the floor already covers the fork.

**Cost.** Otherwise the volume is not served until that follower returns, as in a044907. Its blocked reason names the node. `TestOwnerWithUnconfirmedForkServesWithEmptiedWitness` is an expected failure.

**Test.** `TestEmptiedWitnessDoesNotConfirmInheritedWrite` fails without the fix.

## What remains open

A flush trusts `confirmed`, even if no remote store holds those writes now. Two expected failures show it:

- `TestFlushWaitsForInheritedWriteWhileStandbyIsSuspended`: the record does not count a suspended standby, so the floor still rises. a044907 does the same.
- `TestFlushWaitsForWriteThatOnlyEmptiedWitnessConfirmed`: the witness confirms the write and then loses its disk. This needs no restart and no raised floor.

## Failed attempts

- **Hold a synchronous flush or FUA write while the volume is `exposed` and no remote copy is proven.** This fixed the second test. It missed the first, where the emptied node is an unheard standby and the protection is `unknown`. It also stalled a flush whose writes the absent standby held, in a synchronous variant of `TestCopyOfUnheardStandbyCountsAfterDrain`: a new owner cannot tell what an unheard follower holds.
- **Let a restarted owner start from its own horizon instead of the floor.** This fixed neither test. In the first, the mirror is promoted, and its initial `confirmed` comes from the floor too. The second involves no floor.

The first case needs a bound for forks that the record stores apart from the floor, which changes the format. The second needs an owner that knows what each absent follower holds.
