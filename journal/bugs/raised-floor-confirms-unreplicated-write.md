# A raised floor let a synchronous flush succeed without a remote copy

**Found by** an independent test of the control plane, on real processes.

**Symptom.** The standby had timed out, and one write had not reached the witness. The owner restarted, the witness returned with an empty disk, and the owner restarted again. A synchronous flush then succeeded, while the volume was `exposed`. After the loss of the home region, the failover waited, and `promote --force` lost the write.

**Cause.** To name the witness again, the controller raised the floor to the fork, since the lost store might have confirmed that much. The floor bounds later forks, but it is also the next owner's initial `confirmed`. The [fix for an emptied witness](emptied-witness-grants-no-lease.md) extended this from records that count no remote follower to those that count an absent one.

**First fix.** While the record counted a remote follower, the removal ended only if the floor already covered the fork. The volume was then not served until that follower returned. A flush also still trusted `confirmed` beside a suspended standby, and after the witness that had confirmed a write lost its disk.

**Fix.** The record says [whether the remote stores hold the whole prefix](../remote-prefix.md), so a raised floor answers no flush. The first fix applies only until the cluster's format version is 4.

**Tests.** `TestEmptiedWitnessDoesNotConfirmInheritedWrite`, `TestOwnerWithUnconfirmedForkServesWithEmptiedWitness`, `TestFlushWaitsForInheritedWriteWhileStandbyIsSuspended` and `TestFlushWaitsForWriteThatOnlyEmptiedWitnessConfirmed`.

## Failed attempts

- **Hold a synchronous flush or FUA write while the volume is `exposed` and no remote copy is proven.** This fixed the second test. It missed the first, where the emptied node is an unheard standby and the protection is `unknown`. It also stalled a flush whose writes the absent standby held, in a synchronous variant of `TestCopyOfUnheardStandbyCountsAfterDrain`: a new owner cannot tell what an unheard follower holds.
- **Let a restarted owner start from its own horizon instead of the floor.** This fixed neither test. In the first, the mirror is promoted, and its initial `confirmed` comes from the floor too. The second involves no floor.

The conclusion from these was wrong: that forks need a bound apart from the floor, and that an owner must know what each absent follower holds. It only has to know whether any has lost data.
