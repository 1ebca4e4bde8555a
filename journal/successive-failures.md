# Successive failures and overload

[On separate machines](node-failures-on-separate-machines.md), six volumes were twice not promoted about 20 s after another node's return, and a saturated node was twice declared `network_slow`. The evidence below is from the simulation and the fleet model. The fixes were not run on separate machines.

## Volumes that were not promoted
The scenario has three nodes a region and 18 groups with writers. It cuts an owner's power just after the quorum commits a planned change. That found three gaps. The mirrors' states on the machines were not recorded, so which of them occurred there is unknown.

| Moment | Cause | Fix |
|---|---|---|
| A returned node is a learner, or still retired | Only the counted mirror was a candidate, and it held only the tail | The uncounted copy fetches what it lacks and is promoted. The counted mirror still proves that nothing is lost. |
| The learner is swapped in | The swap dropped the synchronized mirror and cleared the new one's state | Acknowledgements wait for the learner too, so it stays synchronized |
| A handover has committed | The old owner was unsynchronized until the new one started its stream | The old owner's process takes the fork as its target when it adopts the epoch's first record |

In the last two the group had no synchronized mirror, so it would have waited for its owner beyond `node_timeout`.

**The design's swap, which clears `synchronized`, is replaced.** Two options were rejected on paper. A joint state in the record needs another transaction and another field. Waiting only for a learner that was reported ready needs a rule for when the owner may stop. Always waiting deletes a field. Its price is that a failed learner makes writes wait for another region until the record retires it, as a failed mirror does. A successor that the controller reaches and the owner does not is never retired, so that wait lasts as long as the partition.

**The fetch was first bounded at 131,072 sequences,** because a seal reports no bytes. It now [precedes the seals](bugs/mirrors-after-a-burst.md), and needs no bound.

Reading the code found two ways in which a move gave up a complete copy. A leaving mirror that had not yet answered a new owner was taken to be incomplete, and rebalancing chose a destination without room for the copy. Both now wait.

## A saturated node
A round trip does not say whether a queue or a fault causes it.

| Option | Result |
|---|---|
| An allowance in proportion to traffic, as for disks | Rejected: saturation measured up to 43 ms, and a fault of 50 ms must be found |
| The process's run share, or the machine's idle time | Rejected: the queue was in a tunnel outside the process, and nodes can share a machine |
| Shed the excess, and measure again | Chosen |

It reuses the selection for hot nodes, with the last second's traffic instead of the minute's average. In the fleet model, a node that is saturated by a burst or by a peer's absence was `network_slow` after 6 and 7 s. It now gets no verdict and keeps most of its groups. A node with 50 ms of delay loses all groups within 13 s, also during a burst of its own.

Two cases remain. A node that saturates within 1.2 times its share is still declared slow. A faulty node above its share is not relieved while all its mirrors are on a busy peer.
