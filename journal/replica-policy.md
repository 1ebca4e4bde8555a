# Replicas while a region is down

## Problems
Each was measured on real processes at 91abe14, with one region failed.

| Further fault | Result | Cause |
|---|---|---|
| The disk of a failed-over volume's owner | The volume blocks, and `promote --force` offers sequence 0 | Only a mirror in the home region got a copy |
| SIGTERM to a standby or witness | Other nodes' volumes stall for 29.5 s | That node granted their only lease |
| One of a region's two hosts | No volume has a mirror | The dead host counted as another failure domain |

## A mirror after a failover
The mirror's copy no longer depends on the region. It starts at once, even if an absent mirror might return, and the standby's rebuild
waits for it: a copy within a region is faster, and either ends the dependence on one disk.

A volume with `--local-copies 1` gets that copy too, until a remote one is reachable. The first version also did so for a volume at home
whose standby's region had failed. A complete mirror suspends the absent standby, which makes the rebuilt copy permanent instead of
optional. That takes space from operators who chose one local copy to save it, and it changed seven scenarios, so it was narrowed.
The replacement of a suspended standby is now [optional too](transient-space.md#a-rebuilt-standby-beside-a-full-mirror).

Two scenarios seemed to read a wrong sector after this change. They corrupt the promoted standby on purpose, and the new mirror
copies that block. The reference copy is still kept if that mirror takes over, which
`TestMirrorOfUncomparedOwnerKeepsTheReferenceCopyAfterItsPromotion` checks.

## Two remote followers
| Option | Decision |
|---|---|
| Replace a silent follower sooner | Rejected. The lease ends after 3 s, and the replacement needs the quorum, which has no slack during an outage |
| Let the mirror grant leases | Rejected. A region that is cut off would keep serving |
| Count the interim standby | Rejected. It is a learner, and cannot exist before `node_timeout` |
| The witness joins the standby's region | Chosen where the standby is up. The owner's routing needs no change |
| A second witness, the spare | Chosen where the standby is absent |

The witness and the spare share a link, so only one receives the log. The owner switches when the witness's session fails or after
`flow.SilenceTimeout`, without the quorum. The hedge's shorter timeout was not used, since each switch adds a range to a replica.
A recovery seals both, so the fencing argument is unchanged. A silent one stops counting after 3 s, or it would block a takeover.

| Longest pause, one run each | 91abe14 | Now |
|---|---|---|
| SIGTERM to the standby of a `protected` volume | 29.5 s | 0.1 s |
| A killed node's own failed-over volumes | Until it returns | 4.2 s |
| `TestEachNodeFailsInTurnWhileRegionIsDown`: own volumes, other volumes | Not run | 4.3 s, 0.21 s |

The simulation's placement check permits two followers in a region only if the third has been inactive since the previous record,
or if that record had them too. Its final check requires separate regions again. Of 2,500 seeds, 363 shared a region and 29 promoted a spare.

## A mirror in the owner's failure domain
It is permitted while no node of another domain is available. A mirror must be in contact with its owner, so each node now also
exchanges heartbeats with the next two of its own domain. Without that, an unreachable mirror would be added and dropped every 2 s.
A mirror with a copy leaves only for a node with room, since the group could otherwise fall to one copy.

## A node that is slow only under load
A node with 20 to 50% CPU steal was declared slow twice in 44 s. Without its groups it measured as healthy, so they returned.
A longer recovery time in the tracker would also keep it from being a mirror, which leaves a region of two nodes without any.
Only the return of ownership therefore waits: for `rebuild_delay`, and twice as long after each relapse. Reading the steal time itself
would not cover a disk's quota, which behaves alike. This was tested in the fleet model, and not on a machine with steal.

## A witness without space

The spare took the second node of a region of two, so nothing could replace a full witness: its volumes got `ENOSPC` until the lost region returned. The spare now takes the witness's role once the witness's node pauses first copies and its own does not. The first attempt used `IsFull`. It passed in the simulation at 97%, and failed on real processes, whose witness refused writes at 91%. There writes now resume after 1.6 s (one run; 1.8 s with 91abe14).

That rule moved all witnesses of a node after one report, which stored their logs twice. [Its replacement](transient-space.md#moving-a-witness) plans with the groups' sizes.

In that state `volume show` also said that no node had room for a standby, although the spare's had. The placement omits each node that has a replica, so the standby now goes to the spare's node if the witness's lacks room.
