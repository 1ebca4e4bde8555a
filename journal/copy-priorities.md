# The priorities of copies

## Problem
Five bugs had one form: a volume lacked a copy or a failure domain that the nodes had room for. Each repair was a side effect of balancing, of a first choice, or of a rule for another case.

## The property
Once the faults have stopped, each volume reaches the most copies and failure domains that the available nodes have room for, also while a region stays down and the links are busy. No volume keeps a third copy in space that another's second needs.

| Check | Covers |
|---|---|
| `TestEveryVolumeReachesItsCopiesAndFailureDomainsDuringAnOutage`, in the simulation | 24 combinations of local copies, remote copies, home and failed region. Each passes an outage, two reboots of a host, `rebuild_delay`, an owner's crash and the return. All 24 failed before |
| `TestEveryVolumeReachesTheCopiesThatFit`, in the fleet model | Six mixes of settings at three fills, with 108 volumes. After each stage it searches every node for room for a missing copy, and requires that no record changes |
| `second_copy_bandwidth_test.go` | Saturated links |
| `TestOutageCycleAtTheDocumentedDiskSize`, on real processes | A rolling restart, an outage with restarts, the return and the failback |

## Design
- The reconciler's target has every repair. Balancing only improves what is complete.
- One estimate, in `placement/copy_space.go`, decides whether a mirror's copy fits. There were two, and the one that chose nodes ignored evictions.
- A copy that fits nowhere is a **shortage**, which each plan of its group renews. If it would be the group's second copy, it claims a node whose witnesses' copies can provide the space. That node evicts one every 3 s, and starts none, until the claim ends.
- A remote copy counts until its node has been away for `node_timeout`, so that a restart evicts nothing.

| Option | Outcome |
|---|---|
| Assign the second copy at once, and evict for the excess | Rejected. Its node refuses the reservation, the record drops the copy, and the excess is gone before the eviction |
| Start no witness's copy while any volume has one copy | Rejected. Those that began before `rebuild_delay` already have the space |
| Count all mirrors against a witness's copy | Rejected. A new synchronous volume would get no second remote copy on a node with evictable mirrors |

A wrong guess was that a claim needs only the existing eviction. The model showed witnesses that never left: their standby replaced an unreachable one, and so counted as evictable although it was the former witness's whole copy. The owner's report of optional data now decides.

## Exceptions
- A synchronous volume keeps its witness's copy in the third region, since [its flushes rely on it](bugs/synchronous-volume-loses-second-copy.md).
- A mirror goes only to a node that its owner has contact with. In a region of more than nine nodes that is not every node.
- A volume at home with one local copy gets no mirror's copy for a lost standby, [by its setting](replica-policy.md#a-mirror-after-a-failover).
- A volume that writes more than its share of the witness's link stays `degraded`.
