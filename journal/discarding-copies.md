# When a controller may discard a copy

## Problem

Three bugs had one shape: a path freed data on an assumption instead of a proof.

| Assumption | False when |
|---|---|
| The owner has a mirror's ranges in the same region | A failover has moved the owner ([the last remote copy](bugs/former-mirror-deletes-last-remote-copy.md)) |
| A store that the quorum does not list is lost | A rebuild has not learned its ID ([an absent standby](bugs/rebuild-discards-absent-copy.md)) |
| A mirror without `holds_copy` has nothing to lose | It has the only second copy of a fetched write, or still has its former copy |

The simulation missed them, because it judged a drop by what followers had confirmed, and exempted mirrors.

## The paths

A controller deletes nothing itself. A node frees data when its record stops naming it, and a counted mirror frees its copy when the record has neither `holds_copy` nor two local copies.

| Path | Before | Now |
|---|---|---|
| `SelectActions` removes a replica without a slot: a drain, a move, a rebalancing, an expired absence, a full node | `CanRemove`, which accepted any full mirror | The rule |
| `SelectActions` gives a mirror only the log: `--local-copies 1`, a drain, an eviction | Two special cases, for a repair source and for the reference | The rule |
| `SelectReleases` removes a lost store | Any store that is not listed | The rule |
| A node with another store takes over an entry | Not checked | The record still names the node, so nothing is freed |
| A failover removes a mirror without a copy | Always, and `keepMirrorWrites` put some back | It is retired, and removed by the rule |
| A recovery removes the new owner's entry | Not checked | The owner keeps its data |
| A promotion makes the old owner a mirror | Edited the follower directly | Two actions |
| `planSlowMirror`, `planSuccessorContact` | Retire only | The same |
| `addFollower`, at a creation, a clone or a return to the home region | Not checked | The rule |
| A full witness is evicted | The standby is complete and current | `IsReplacedByStandby`, the rule's proof |
| A standby or a full witness becomes a plain witness | It keeps its ranges until the owner releases them | The same. The nodes' rule applies. |
| A reference copy is forgotten | Its store is not listed | Its node has registered another store, or the operator abandons it |
| A rebuild infers the stores of absent nodes | From peers, owners, counted followers and lists of lost writes | Also from every other follower, and the mirrors of reports |
| A new epoch cuts replicas to its fork; a deletion; `node remove --abandon-lost-writes` | The reported loss, or the operator's order | The same |

## The rule

Every change of the followers is an action, and `Set.ApplyActions` passes each through `Set.RestrictAction`. That turns a removal without proof into a retirement, and leaves a mirror its copy. A caller cannot omit it.

| Replica | Proof |
|---|---|
| A mirror in the owner's region | The owner has reported on this version of the record |
| A former mirror in another region, on a node that holds a standby and is short of space | The owner hears a permanent standby whose range from 0 reaches `max_end`, the fork with which the group left that region. Or the next row. |
| Any other | The counted standby is complete, responsive, compared and not optional, by that report, and the same transaction does not change it |
| The reference, or a source for a repair | None suffices |
| A lost store | Its node has registered another store with this quorum, or was removed. Otherwise it needs the proof of an existing one. |

**Concurrent discards.** Two plans of one group conflict in their compare-and-swap. A node's eviction does not, so the proof is only ever a store that no node evicts: the owner, or a standby that has confirmed that its copy is permanent. A mirror, a witness, a learner and a retired replica prove nothing, however complete.

**A returned standby.** The record lists a copy as unverified only from its first change after the region's failure, and a failover is no such change. Three of about 4,000 fresh seeds removed a copy in that gap. The controller now derives the integrity from the region's state too.

**Space.** A node evicts no copy outside the owner's region, so the controller must free a former mirror there. It does so once the standby replaces the copy, and the node exceeds the eviction limit with its mirrors' copies or has paused a copy for space. It then frees all such copies of that node, where the node used to evict only as many as it needed.

**A record without `max_end`.** 77829a80 does not store it, so after an upgrade during an outage the former mirrors blocked the standbys again. `GetMirrorMaxEnd` follows the reports back from the present epoch to the one that left the mirror's region. An epoch without a report ends the search: the group may have returned to that region, and the mirror may have later writes. The controller continues across such epochs if the region has [not been active since](bugs/upgrade-during-outage-keeps-region-resyncing.md).

**What remains.** A report is valid for 3 s, so a store that has failed within that time still counts. A node that is down applies the record when it returns, and the proof is that of the commit.

## Options

| Option | Outcome |
|---|---|
| Retain a former mirror in the target, as for the home region | Rejected. That is how the bug was hidden for home regions: the target is policy, and a drain or a full node overrides it. |
| Panic on an action without proof | Rejected. The controller would crash on each plan of that group. |
| Accept an incomplete standby whose prefix contains the former mirror's | Built, with `max_end` and `standby_complete_end`. It was first rejected, on the guess that each finished catch-up frees one mirror's copy anyway. An independent test showed two nodes on which none could finish: each had one volume's standby and the other's former mirror, and the region stayed `resyncing`. It first applied on every node, and [lost a block](bugs/former-mirror-freed-before-comparison.md). |
| Require a remote copy before a local mirror goes | Rejected. A drain would wait for a failed region, and the documented size relies on mirrors that give way. |
| Take an unknown store for present | Rejected. Flushes could then rely on a store that may be gone. It counts as lost for protection, and as present for discards. |

## The check

`test/simulation/discard_checks_test.go` records each store's ranges after every callback. When a record releases a replica, or a node drops or unpins ranges that its record lets it keep, other stores that the record keeps must have those ranges. They must have run within 5 s, and be remote if the replica is. A released replica's writes beyond the floor need no remote store, since the owner never counted them as confirmed.

The first version accepted any remote store that existed, and passed the bug that it was written for: the old owner's disk was already lost, but no process could know. The second required a callback within 5 s, and still passed, since the test's region fails after 3 s. A store in a region that the quorum has marked as failed is therefore no proof for a controller.

`TestRandomFaultsAroundDiscards` starts its faults after a failover away from home, a rebuild after a cold start with an absent node, or the restart of a full node beside an absent one. On the earlier code, 1 of its 30 default seeds fails the check.
