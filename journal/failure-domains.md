# Failure domains, and how far a node's copies spread

## Problems
Placement knew no hosts. An owner's partners were the next two names of its region. In the fleet model, with nodes given to two hosts in turn
as `init --nodes-per-host` does, 120 of 240 mirrors were on their owner's host, at 2, 4 and 12 nodes a host. With three hosts none was,
by the accident of the order.

The same two partners took over all volumes of a lost node, and few nodes did all the copying. With full mirrors that is 33 to 65 TiB.

## Where a domain comes from
| Option | Decision |
|---|---|
| `init` writes the host into every entry | Rejected. Existing files lack it, and the previous release refuses the unknown key. |
| A migration rewrites each node's record | Not needed. |
| The coordinator completes a record without a domain when it reads it | Chosen. It takes the file's value, or else the host of the peer address. Nodes get the result in their directory. |

A file with `emulation` is a local cluster, also one from the previous release, and there the default is the node's name.
Domains ignore case: two spellings of one rack would otherwise look like protection.

A region with one domain has no mirrors, and `status` says why. A mirror on the owner's host would still survive the loss of a disk, but
the volume would count as mirrored while one power loss takes both. An operator who accepts that gives each disk its own domain.
Where other domains exist but none of their nodes is up, an existing mirror stays until one is.

## Partners
Taking the next names outside the owner's domain is uneven if names are sorted by host: with two hosts of 16 nodes, half of the nodes would be
nobody's partner. The nodes are therefore ordered so that each domain is evenly spaced, and the partners are the next ones in that order.

`BenchmarkNodeLoss` has 300 nodes and 39,999 volumes with Zipf write rates and exponential sizes. It loses one node in each region in turn.
The figures are means of those three losses, from one run of the model for each column. A share is that of the busiest node.

| Partners in the own region / in each other | 2 / 2 (before) | 4 / 2 | **8 / 4** | 16 / 8 |
|---|---|---|---|---|
| Share of the lost owner's writes that a promotion adds | 56% | 30% | 20% | 12% |
| New mirrors: sources, destinations | 4, 5 | 8, 11 | 16, 22 | 32, 38 |
| Share of their bytes, sent or received | 30% | 22% | 12% | 10% |
| New standbys: sources, destinations | 4, 2 | 4, 2 | 8, 6 | 16, 14 |
| Share of their bytes, sent or received | 66% | 66% | 34% | 16% |
| Peers of one owner | 6 | 8 | 16 | 32 |

The model moves no data, so the following rows are calculated. Latency and CPU were not measured on real processes.

| | 2 / 2 | 4 / 2 | **8 / 4** | 16 / 8 |
|---|---|---|---|---|
| Hours for a node of 65 TiB at 256 MiB/s a node: mirrors, standbys | 15, 16 | 11, 16 | 6, 9 | 5, 4 |
| Lease and log connections that one node opens: least, and at full striping | 12, 138 | 16, 144 | 32, 288 | 64, 576 |
| Blocks for one standby's node in a batch interval of 10 ms, at 300,000 writes/s on 300 nodes | 2.5 | 2.5 | 1.25 | 0.6 |
| The same on 48 nodes | 16 | 16 | 8 | 4 |

Eight local partners are the fewest of these that leave slack: a node at 70% of its sustainable rate reaches about 84% after a promotion, against
91% with four and 109% with two. Sixteen gain little for the copies. Remote partners cost more, since each doubling halves the batches
across the WAN, and a lost standby is less urgent: the region still has two copies and the witness has the log.

Every group of the lost owner stayed in its region, so two thirds of the node's data are copied inside it. A standby has no other copy
in its region, and comes from the owner. No count grows with the size of the fleet.

The wider choice did not improve the steady balance of 48 nodes. The highest node has 1.22 times the mean bytes and 1.30 times the mean
write rate, against 1.16 and 1.24 in placement.md, on one seed.

## Moving a mirror
A mirror used to move for load, since it held no data. A copy now moves only for its domain, for a drain, or if its node has more than 1.25 times
plus four of the owner's mirrors than the destination has. The last rule spreads an upgraded cluster over its new partners, and fills a node that was away.
Standbys do not move for this, so those of an upgraded cluster stay on two partners a region until they are replaced.

A complete mirror is replaced through a learner, so the group can be promoted throughout. A mirror in its owner's domain is given no copy
before it moves, so an upgrade copies each volume once.

## What failed
Once the model's mirrors could be promoted, owners had 22 peers instead of 16. A model node reported contact only with its own partners, so to the
coordinator a follower never heard its owner, which is the condition for a promotion. A heartbeat now counts for both nodes, as it does in a real one.

## A region with one domain
The first version gave such a region no mirrors, and removed existing ones at the upgrade. That was wrong: on one host with
several disks, a mirror still makes the loss of a disk lossless, and the loss of the host is the loss of the region with or
without one. The region now keeps its mirrors, and `status` warns.
