# Leads that nobody has confirmed

Independent tests of the fixes reported these. Each was seen once without a control, or only read.

| Area | Lead | Suspected place |
|---|---|---|
| Moves | Failures during two concurrent copies lost no data. The volume was `exposed` once after the destination failed, and one run timed out after the owner failed | Unknown |
| Interim standby | From the code only: writes that only a slow interim standby holds can still delay a failover | The hedge has no second source for them |
| Full nodes | From the code only: a write that no follower confirms for 3 s enters a full standby's reserve. If it exceeds 3% of that node, the node's own volumes get `ENOSPC` | The reserve includes the owners' margin |
| Reports | A failback's new owner lost its disk within a second of the move, while another node of its region was draining. The volume got a new generation and an open report, although no write was missing | No mirror was synchronized yet |
| Messages | An `attach` that a rebuild has fenced, because its node was down, blames "a takeover or a release" | `ErrFenced` has one text |
| Slow links | After the links fell to 2 MB/s and a remote node was isolated, one volume answered no write for 46 s behind a write of 32 MiB | Unknown |
| Slow links | Behind a shared uplink at 1/15 of the load, with bursts, the owner was killed 0.3 to 0.8 s after the fall. One of 14 runs on real processes, with data that shrinks by 4%, lost a write that was 5.6 s old. Its link was busy throughout. In a run with random data, both followers fetched the tail for 3.5 s | The mirror takes a timely standby for late while the dead owner's kernel still sends, as after a pause |
| Slow links | From the code only: after an owner's crash, a follower reuses nothing of a compressed chunk that has arrived in part. Each stripe can then repeat one chunk | `appendArrivedPages` |
| Slow links | In the simulation, the standby paused 0.5 s after a fall to 1/16, which is outside the bounds. Its kernel kept half of a shared uplink, and writes stayed in one region for up to 10 s | Nothing resets a session whose follower stores nothing |
| Returns | Once, all volumes were `protected` with synchronized mirrors only 42 s after their region was `active` | Unknown |
| Reports | `failover show` timed out once, with a corrupt lost write and a paused holder | `readArchivePage` also calls unreachable holders |
| Transfers | From the code only: a recovery that fetches a large record may wait behind background transfers from the same source | `hasTurn` has no priorities |
| Memory | Under a cap of 1 GiB, with the cluster and fio on three cores, one run of 8 s with 24 connections and large requests took 102 s | The backoff of a stock client's TCP after a pause has dropped input |
| Removals | With 4,037 lossy reports, `node remove` of a dead node took 14.7 s instead of 0.6 s. More reports could exceed its timeout | `verifyRemainingArchives` starts again with each retry |
| Addresses | Two nodes exchanged their addresses, and each `node add` was refused while the other node still counted as reachable, a few seconds after its stop. In one of two runs the script then saw both nodes stay down, since it does not repeat the command later. 77829a80 has the same rule | `mayHaveMoved` in `AddNode` |
| Returns | After a failed region returned past `rebuild_delay`, a node's `epochvol_replicas` exceeded its roles for a whole wait of 70 s, also after the failback, and at 91abe14 too. The replica had about 1 KiB. A simulated loss of the home region left no such replica: four seeds each with one or two local and remote copies, with and without lost writes. A controller's crash after the return, an abandoned move and several volumes were not simulated | The former mirror of a volume with `--local-copies 1` |
| Simulation | Seed 7000421 of that test once ended `degraded`, with a complete standby and every write confirmed. The standby waited for room to return to its chosen region, and the listing said so. The group had filled all three nodes. The seed passes now | The random workload can grow the group beyond 88% of a node, which `checkRepaired` does not allow for |
| Clones | From the code only: the scrub repairs a version that only a base retains under the source's group. If the other nodes have finished their fills, a healthy source gets `corrupt_block_count` | The [scrub does not know bases](bugs/scrub-omits-detached-trees.md) |
| Clones | From the code only: no node fills a clone with `--region` while its move there is blocked | `hasMoveInProgress` |
| Clones | Once, the creation of a clone took about 20 s on overloaded cores | Unknown |
| Failovers | Once, all surviving nodes restarted just before a dead region was marked `failed`. The failover waited at least 55 s, while `blocked_reason` advised `volume promote` | Possibly the [minute that a starting node gets](#tail-offers) |
| Drills | Deleting the volume that a drill named ended the drill of its whole group | Unknown |
| Kubernetes | After an outage of its API server, the recovery controller warned once that a node holds a volume without a pod, although that pod was running | `planRelease` reads the informer's pods |
| Kubernetes | From the code only: a pod that is still `Pending` has no device record, although it may have mounted its volume. If its node is cut off from epochvol and still renews its Lease, that node is never fenced, and the pod stays | `hasMounted` needs a started container |
| Kubernetes | From the code only: the kubelet's graceful shutdown may stop `epochvol-attachments` before the unmounts, and before `epochvol-shutdown` runs | Only its priority class orders that pod |
| Kubernetes | Once, with a counted error of ext4 and `fsfreeze`, NodeUnpublishVolume did not return within 20 s | The probe for a shutdown waits in `removexattr`, with the volume's lock |
| Devices | From the code only: a resize can withhold the reply to the server's own read of one byte, instead of the kernel's. The child then has no reply for the kernel | `replyGate` accepts the read of `probeExport` |
| Devices | From the code only: a host's start can wait behind its own waiting devices if its filesystem's journal is full | [It creates a socket and a link](bugs/waiting-devices-block-host-sync.md) |
| Capacity | From the code only: a region can be unable to hold a failover below the 88% at which `status` warns | `describeFailoverCapacity` omits the mirrors' copies that must stay |
| Discards | From the code only: a mirror's eviction and a permanent witness's unpinning count a [delayed heartbeat](bugs/witness-discards-on-delayed-proof.md) from its arrival | They need no lease from the standby |
| Loss window | From the code only: if both remote followers are in one region and only the first one's path is slow, the second gets a crashed owner's tail late | [No duplicate within a region](tail-duplicates.md#not-covered) |
| Loss window | From the code only: dozens of groups that each have at most 128 KiB waiting for their mirror all count as answered after a restart of both nodes, and can take the link from answered writes | [The limit for bursts](bugs/restart-of-both-nodes-during-bursts.md) exempts them |
| Loss window | From the code only: if the owner and its mirror crash together, and the owner restarts more than about 0.2 s later than the mirror, the followers read held records first | The mirror's offer has [no report of held replies](shared-uplink.md#a-restart-of-both-nodes) |
| Loss window | From the code only: a standby's link that falls a second time, late in its fetch, leaves the witness too little time, also after the new owner's start | `missesDeadline` uses the mean rate |
| Scrub | From the code only: an overwritten, corrupt block of an outdated copy still raises the alert while the owner is unreachable | [Only the owner's answer excuses it](bugs/scrub-counts-discarded-versions.md) |
| Logs | Once, a request that waited 4 s for `--max-iops` or `--max-bandwidth` logged no `slow NBD request`. The runbook then advises a search for retransmissions | Unknown |
| Status | Once, while the owner was down, `volume show` printed the last sequence 559, although the standby had 562 | It prints the record's floor |
| Status | Once, after a rebuild, `node list` showed a capacity of 0 B for a node that had not answered | Unknown |
| Reports | Once, `failover export` took 30 s after its first holder had been paused. It succeeded | Unknown |
| Returns | Once, a node's `epochvol_replicas` exceeded its roles by one for 110 s after a lossy failover | It may have held the lost writes |

Reviews found these tests less strict than they once were:

- Some cases of `TestMixIsRarelyThrottledOnAHealthyLink` and `TestFewLightWritesAreThrottled` allow more throttling, which is the cost of the smaller budget.
- `TestFailoverUsesAWitnessThatHoldsTheTrimmedGroup` does not check writes after the failover, which is a known issue.

## Tail offers

- The offer of a restarted node has no deadline. After a lossless failover from such a tail, the new owner therefore counted a breach of 15 to 19 s (one run). Until the seal the tail was only in the followers' memory, so the breach may be right.
- Owner, standby and witness restarted while the controllers were paused, and the home region was then lost. Two volumes had no failover after 45 s, also with 91abe14. In the simulation the region became `failed` after 62 s, which matches the minute that a starting node gets. That minute was not shortened.

## Late commits and the discard check

Seed 1848 of `TestRandomFaultsWithStatusChecks` failed the discard check at 0dbcd266. A controller released a retired mirror on a valid proof, and every machine then lost power. The transaction committed 5.07 s later, past the check's 5 s. The owner, the standby and the witness still had the data on their disks, so nothing was changed.
