# When a node may discard a copy

**Problem.** Three bugs had one cause: each path that removed a replica's data had its own conditions, and each took the absence of bad news as proof. An urgent eviction skipped the check of the owner, an unknown peer counted as heard, and an unmeasured copy counted as 0 bytes.

**Rule.** A follower gives up data only if a reachable store has all of it, and the last remote copy stays. `canDiscard` in `internal/replication/discard.go` decides.

| Path | Kind | Proof |
|---|---|---|
| Eviction of a mirror's copy, and the cut of one with 64 ranges | `discardMirrorCopy` | The copy is in the owner's region. The epoch's process is heard, on its registered store, and awaits no block from this node |
| Eviction of a rebuilt standby | `discardRebuiltCopy` | The same of the owner, and no other remote store is lost |
| Unpinning the ranges of a standby or a permanent witness | `discardRangeStates` | The owner has just answered that responsive remote followers hold the holes. A witness must also hear a complete standby |
| Release of a witness | `discardReleasedLog` | The owner's command names a range of the standby that has all of it, and [has not expired](bugs/witness-discards-on-delayed-proof.md) |
| A witness drops what it has relayed | `discardRelayedLog` | The standby has reported it under the present record, and the witness has a lease from its registered store |
| Reset after a different digest | `discardDivergentCopy` | The comparison with the owner. Refusing it would keep wrong data as a copy |
| A witness drops an abandoned fetch | `discardAbandonedFetch` | Those versions belong to no range |
| A record without this node or without `holds_copy`, a cut to a fork | | The controller's commit |

No sealed replica discards anything, and a successor or a reference copy only a divergent one. The proofs are the owner, which discards nothing, and for a witness the standby, which then still has the ranges. So two discards cannot rely on each other.

The same predicate decides what counts as freeable. A copy that must stay is ordinary data, so a write that does not fit fails at once instead of waiting for an eviction that never comes.

**An exception.** The eviction of a rebuilt standby takes an unreachable former standby for present. The owner has all data, so the eviction itself loses nothing, but it removes the last remote copy if that disk is lost and no node knows it. Keeping the copy would refuse writes on a full node for the whole outage. A complete copy [now stays](bugs/rebuilt-standby-dropped-without-proof.md), so the exception is gone.

## Options for the proof

| Option | Result |
|---|---|
| Ask the owner before each eviction | Not built. Freeable space must be known before any eviction, and a request for each copy does not scale to thousands of small ones |
| Send `CompleteCopies` to every mirror | Not built. That list depends on the time, and already misses changes on idle owners |
| A proof in the stream | Built first, and wrong. A slow node's mirrors are retired and have no stream. They kept 28% of two nodes, and the scenario "slow nodes" at the documented size got `ENOSPC` in 5 of 5 seeds |
| A flag in the heartbeat, and the standby's state in the stream | Chosen. The owner keeps its heartbeats to a retired mirror. The stream only separates a third copy (87%) from a second one (89%) |

The heartbeat's flag is for a whole node: one awaited repair stops the evictions of all of that owner's copies on the awaited node, until it has answered.

## What an eviction measures

Evictions use a lower bound of the settled bytes, and new copies an upper bound. A first version reported the lower bound to the controller from 84% on. It then started copies on nodes that growth had just filled to 85%, in two scenarios.
