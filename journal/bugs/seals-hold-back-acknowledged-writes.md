# Seals keep acknowledged writes in one region

**Found by** an independent stress test of 91abe14.

**How it shows.** `volume promote` runs beside a live owner, the link to the standby is cut, and the home region fails 5.5 s later. Writes of 5.1 to 7.1 s were lost, although the witness was reachable throughout. Takeovers between starved nodes reached a lag of 88 s in the same way.

**Cause.** A seal ends the owner's streams. From then on only the recovery's fetch, or the next owner, could carry the unconfirmed writes. Every change of owner had that gap, and it lasted as long as the recovery: through a stalled fetch, a lost call or an outage of the quorum.
The simulation could not see it, because its check of the window exempted each sealed or ended epoch.

| Option | Result |
|---|---|
| End the promotion at the first failed fetch | Rejected on paper. The failure takes 3 s to detect, and it covers one command |
| Pause the owner, wait for the confirmations, and then seal | Rejected on paper. It adds a round trip to each move, and needs an owner that answers, which a takeover lacks |
| Keep the streams of a sealed owner | Rejected on paper. Flow control needs confirmations, which a sealed follower must not send. A mirror and a restarted owner have no streams |
| The holders offer the tail, and the followers fetch it | Chosen. It needs no controller, and a sealed replica could already store fetched records |

**Fix.** `replication/tail_offer.go` and `transfer/tail_fetch.go`. Three holders offer their tail to both remote followers after 300 ms, and every 500 ms until one has stored it:

| Holder | Follower's rule |
|---|---|
| A stopped or restarted owner | It seals the epoch by itself, since nobody serves that any more |
| A mirror that is sealed, or whose owner is silent for 500 ms | It keeps the records in memory until it is sealed. The mirror can be ahead of the owner's disk, and an unsealed follower would confirm such a record |
| A new owner that has not received its record | It takes the previous epoch's records through the fork |

Both followers fetch at once, because the holder cannot know in time which link works. A follower reads from a second holder only if the first has delivered nothing for 500 ms.

An offer carries the time at which its oldest write is 5 s old, on the follower's clock. The follower's seal reports what arrived before it, so the next owner counts a breach only for a late tail. A restarted owner does not know that time, so its tail counts as in one region until the recovery.

**Wrong guesses.** One job for each group seemed enough, but the offers of two stalled holders then replaced each other's job without limit. The first offer carried a remaining time, which a delayed message would have extended.

**Limit.** The delay and the offer take up to about 0.6 s of the window. A move that coincides with the deepest permitted fall of bandwidth can exceed it by that much.

**The first fix was incomplete.** Only a sealed mirror offered its tail. An independent test restarted an owner while the controllers were paused, and lost writes of 13 s. Sealing a follower on a mirror's offer was rejected, since a paused owner could then not resume without the quorum. Storing the records unsealed was rejected, since confirmations, the relay and drills would each have to omit them. A buffer in memory needs neither, and survives the loss of the home region.

**The second fix omitted an owner without a mirror.** A restarted owner opens no session before a controller has registered it, so its tail waited for a controller.

| Option | Result |
|---|---|
| Send the usual offers before the registration | Rejected on paper. The store has its peers' names but no addresses. A lease session would count as contact, and the offer of a copied store would seal the epoch of its running original |
| Each follower of a silent owner opens a bulk session to it, on which the unregistered owner offers and serves only its tails | Chosen (`replication/unregistered_tail.go`). In one run on real processes, the oldest lost write was 0.52 s old instead of 13.6 s. The one scenario that failed with it showed [another bug](../remote-prefix.md#a-relay-status-from-before-a-reset) |

It follows these rules. `unregistered_tail_test.go` covers a restored store and a fenced owner. A removed node owns no group, so no follower contacts it.

- Only one process appends to an epoch, so a restored or copied store holds a prefix of that epoch's log. That process may still run, so the follower buffers the tail and seals nothing.
- A bulk session carries no heartbeat, so the node does not count as live. A follower opens none to a removed node, and closes that of a fenced incarnation.
- The follower ignores the store ID and position on that session. An outdated ID would replace the position that exposes a restore.
- The owner reads without repairs, since a mutation could make a restored store look current.
- The owner cannot check a follower's incarnation yet, so it closes these sessions at its first assignment.
- `isAcceptingSessions` in `internal/node` must change too, which the simulation does not cover.

**The third fix omitted a restarted mirror.** An independent test crashed a region with the controllers paused, restarted only the mirror, and lost writes of 9.6 s. A mirror now offers the tail in its store, registered or not, and the followers of a silent owner connect to its mirror too. That store can be ahead of the owner's. This does not make the owner look restored, since a seal reports the buffered records as fetched. Followers of 91abe14 take no offers, so the fix holds once they are upgraded.

**Tests.** `TestSealsKeepNoWriteFromAReachableRegion` combines four changes of owner with five patterns of lost calls. Without the offers, 18 of its 20 cases lose the write, and 1 of 1,500 random seeds fails.
On real processes, the reproduction lost writes of 5.5 to 5.9 s in 5 of 5 runs of 91abe14, and no write in 10 runs with the fix. Three clusters shared four cores.
