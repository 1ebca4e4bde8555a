# A follower that was removed and added again revived the old owner

**Found by** an independent test of the operator's tools.

**Symptom.** A witness with a hung disk [answered a seal from memory](takeover-waits-for-stalled-follower.md). It was killed, removed, added again and started with its disk. The cut-off old owner took a lease from it, and returned an overwritten block. Without a mirror, it also acknowledged a write.

**Cause.** `node add` creates a record without `volatile_seal_incarnation`, so the node's grants had no `min_listed_incarnation`.

**Fix.** The node also takes its record's `min_incarnation` as that minimum. `node add` sets it above every incarnation that the name has had.

| What writes a node's record | Why no lost seal is forgotten |
|---|---|
| A registration, a drain, a change of health or address | It copies the record. 77829a80 keeps the unknown field |
| `node remove` and `node add` | `min_incarnation` |
| `quorum rebuild` | [The grant names the rebuilt quorum](forgotten-epoch-serves-after-rebuild.md) |
| A new quorum without a rebuild | The node refuses its assignments, and grants nothing |

Keeping the mark in the removed name's record was rejected on paper. A controller of 77829a80 would drop it, but that release does set `min_incarnation`.

**Cost.** After a stopped upgrade or `node add`, an owner takes that node's first lease only once a controller has told it of the node's registration.

**Test.** `TestOldOwnerTakesNoLeaseFromAFollowerThatWasAddedAgain`.
