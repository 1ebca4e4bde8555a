# One reconciler for a group's followers

## Problem

`planRecord` changed one mutable record in a seven-case switch and 28 ordered passes. The passes excluded each other by hand, and later ones undid earlier ones: `keepRepairSources` put back what the others had dropped. The owner's status described the record before the plan, so a pass could read one follower's progress as another's. `isSteady` repeated the passes' conditions, and had disagreed with them twice. Each new policy needed another pass.

## Design

`internal/replicaset` converts the stored followers and the owner's status into replicas. Each has an assignment, a status, an integrity and a progress. Every action resets the progress, so a report never describes a later assignment. The stored format is unchanged.

`internal/coordinator/reconciler` plans one transaction in three stages. Both packages are pure.

| Stage | Decides |
|---|---|
| `SelectReleases` | What every target implies: a lost store leaves its role, and an outgoing replica retires once the owner serves without it. The floor rises in the same transaction. |
| `ComputeTarget` | All policy. The target is a list of slots. A slot has a holder, which is counted now, and possibly a replacement, which catches up as a learner. The target also names the copies worth keeping, and each node that waits. |
| `SelectActions` | At most one step for each replica: add, count, reassign, stop counting, retire or remove. It knows no policy. |

- A plan frees a replica only if `Set.CanRemove` accepts it, on the set as it is after the transaction's other actions. [Every other change of the followers](discarding-copies.md) now passes the same rule.
- A group is steady if its target is final and no action is due. A final target has every slot as the policy requires, on a healthy node.
- A creation uses the same target. A new epoch has no report yet, so `ComputeEpochTarget` only fills vacant slots.

The target is still computed in an order: who stays, the standby's region, its node, vacancies, content. These steps pass values and change no record. They keep the old planner's conditions, which encode its fixed bugs.

The result is not shorter. The two packages have about 1,900 lines without tests, and package `coordinator` lost about 700.

### Options

| Option | Outcome |
|---|---|
| One action in each transaction | Not built. An exchange of roles needs two actions at once, and each further commit costs a round trip to the owner. |
| Repeat the target within one plan until it is stable | Not built. A changed replica has no report, so a second round would decide without its progress. |
| A target without replacements | Not built. An interim standby is a learner that must never take over, and a returning disk races a first copy. |
| A new stored follower | Not built. Nodes store these records too, and the conversion is about 100 lines. |

### Later policies

| Policy | Change |
|---|---|
| A full mirror at once after a failover | `Policy.MirrorContent` and `MirrorCopyRegion`. The placement also reads `NeedsMirrorCopy`. |
| Two remote followers while a region is down | `chooseRemoteFollower` accepts the other slot's region last, and `mustReleaseWitness` moves that witness back. `SelectFailoverActions` and the tests of a replica's region assume one follower in a region. |
| A mirror in its owner's failure domain | `FindNode` and `CanMirror` of the cluster view, and `isMirrorSlotFinal` |
| A count of full copies | The replicas with `Progress.IsComplete` on nodes that are up |
| More than three regions | `ListRemoteRegions`. One table test already replaces a witness in a fourth region. A move to a region without a follower needs a rule. |

## Comparison with the old planner

Commit d606c29d and its successors up to the switch ran both planners on each plan of the simulation, with the old one in charge: `go test ./test/simulation -seeds 3000 -compare-planners`. The run covered all scenarios and 3,000 seeds. It compared the followers, the floor, the blocked reason and steadiness, and counted each result once for each version of a record. It did not compare creations or new epochs.

121,326 results were identical, and 752 differed. With equal followers, the floor and steadiness never differed. The kinds below are model-labelled from the printed transitions, and their causes are read from the code, not traced.

| Count | Old planner | Reconciler | Cause |
|---|---|---|---|
| 257 | Removes a retired replica | Keeps it | Intended: the standby is complete, but has not been compared since its region failed |
| 124 | Retires a useless mirror or a lost learner, or ends a successor's role, and frees the copy in a later plan | Frees it at once | The target keeps only reusable copies |
| 120 | Stores `retained_end` for a lost standby | Stores none | A lost store holds nothing |
| 77 | Chooses a successor, or reports that none exists, in the plan that changes the mirror | Does so one plan later | The placement has to see the new mirror first |
| 51 | Drops or retires a replica, and names its node as the mirror in the same plan | Only drops or retires it | A node gets one action in each plan |
| 38 | Adds a witness, and begins its removal in the same plan | Names only the final witness | No intermediate record exists |
| 15 | Clears `is_full_witness` of an uncounted witness | Keeps it | An uncounted replica keeps its assignment |
| 15 | Removes a retired mirror's copy | Keeps it | **Not explained.** The count was the same without the seeds, so these are scenarios. A trace of those named after mirrors, reboots and stops found none. |
| 13 | Removes a retired remote replica | Keeps it | Probably the same plan changes the standby, which then covers nothing |
| 13 | Keeps the reason why the owner has no lease | Reported the second remote copy's wait | **A defect of the reconciler, fixed** |
| 10 | Keeps `replaced_node` on a witness after a failover | Clears it | A defect of the old planner: such a group was never steady |
| 5 | Evicts a witness's copy only in a plan without other changes | Evicts it in any plan | Only the standby has to stay as it is. Two of these evicted a copy as it returned, which is fixed. |
| 5 | Cannot choose a node that the same plan has released | Makes it the learner | Releases precede the target |
| 4 | Retires a successor that the owner does not reach | Keeps it | The comparison omitted `planSuccessorContact`, which still runs |
| 3 | Replaces a standby, or makes the reference the standby | Does so one plan earlier or later | The old result depended on the order of the passes |
| 1 | Makes a new standby optional | Makes it permanent | Probably the former standby returned from a suspension in the same plan |
| 1 | Moves a leaving mirror's role to a retired copy's node | Freed both copies | **A defect of the reconciler, fixed** |

An earlier run found another defect 15 times: a reference copy that became the mirror lost `holds_copy`. The table tests had passed with each of these defects.

After the switch, two scenarios failed. One lacked the reason for a successor's failed comparison, which the comparison had not shown. The other changed its timing, and found [an older race](bugs/listing-asks-replaced-holder.md).

## What stays in the coordinator

- `reference_copy.go` and `unverified_copies.go` record the results of comparisons. They no longer change a follower.
- `unproven_standby.go` maintains a flag that owners read. It can go only when followers store what each replica has reported.
- `planSlowMirror` and `planSuccessorContact` detect a failure, and retire that mirror directly. The first has to act on a status of any version.
- `planVacating` selects the node that a group leaves, which is an input of the target.
- The rest of `planRecord` updates other fields: moves, snapshots, reports and tenants.

## Recovery and reports stay in `Coordinator`
`rebuild` became a package because it is a function from dumps to records. Recovery and reports are not: they alternate calls to nodes with reads of the live cache, which can change at each call.

| Part | Files | Lines | Methods of `Coordinator` that it calls in other files | Its methods that other files call |
|---|---|---|---|---|
| Recovery | 15 | 1,965 | 26 | 18 |
| Reports | 12 | 1,353 | 15 | 17 |

Both also use the fields of `group` and `node` directly. Moving the files would replace those calls by an interface of the same size, and export both types, without making anything testable alone. A useful boundary is the reconciler's: a pure choice of the fork and the candidate from a description of the replicas, with the I/O left behind. That is a rewrite of the code that decides which writes survive, and needs the side-by-side comparison that the reconciler had. It was not attempted. `fork.go` is already pure, and is where it would start.
