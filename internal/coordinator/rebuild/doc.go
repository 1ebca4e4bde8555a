package rebuild

// # Rebuilding a lost quorum
//
// A bootstrapped quorum cannot tell a new cluster from a lost one until every node of two regions
// has answered. Until then, listings and lookups of volumes return `unavailable`, and attached
// clients wait. If the quorum is lost during an upgrade, the rebuild refuses until every running
// node is upgraded.
//
// The command needs every node of two regions to answer with its records, because each epoch that
// has served is stored in two regions. The last 64 removed nodes do not count, unless 0.4.0 removed
// them. If the absent nodes are lost for good, `--force` omits that check, and can lose volumes and
// acknowledged writes. It can also list a deleted volume or snapshot again. The recovery then
// repeats the deletion, unless it starts from replicas that still have the data. The command also
// refuses if the nodes know of a node that `cluster.yaml` lacks. Once these checks pass, it fences
// the nodes, and an absent owner stops serving until a controller reaches it. An interrupted
// rebuild must be repeated. If a node returns with a later epoch before a group has recovered, the
// group stays `blocked`: rebuild again to restore that epoch.
//
// Record: after the rebuild
//   - Volumes, groups, snapshots, failover reports: The newest that any node has. Each group
//     recovers to its owner without loss, in an epoch at least 1,000 higher, which is above any
//     that an absent node knows. Export names do not change. If all its remote followers are
//     absent, a group waits for one of them only if its owner has restarted, the rebuild needed
//     `--force`, or an answering node runs 0.4.0. The command names them.
//   - Regions: Keep their states. A failed one becomes `resyncing` if one of its nodes answers, and
//     its copies are compared again. An active region that is absent fails over as usual.
//   - A change that no answering node has received: Lost. That excludes a deletion that has
//     returned, and the creation or resize of a volume with a later write in another region.
//   - Deleted volumes and snapshots: Stay deleted, even if one of their nodes was down.
//   - Nodes: Drains continue. A node that restarted during the outage, or is added later, continues
//     at incarnation 1,000,001, which is above any that its peers remember.
//   - Copies and lost writes on an absent node: Kept, as if the node were only down.
//   - Clones: One that was `cloning` stays so until another region holds its data. A failure
//     deletes it only if it cannot have had clients.
//   - Attachments: Kept. If no answering owner serves a volume and one of its nodes does not
//     answer, or its owner has lost its disk, its holders are fenced, with a warning. Their hosts
//     can attach again.
//   - Tenants: Quotas and default limits are lost, and a warning names the tenants to create again.
//     Volumes keep their tenant and their limits.
//   - Names of deleted volumes: Forgotten. New volumes therefore start at generation 1,000,001
//     (2,000,001 after a second rebuild), which no old client asks for.
//
// A node remembers a deleted group until every node has removed it, and its last 1,024 in any case.
// A new store gets every tombstone of the quorum. So does every node if another is removed before
// all have applied a deletion.

// # Unlisted groups
//
// A node removes a replica only if the quorum has the group's tombstone, or a later record that
// does not name the node. If the quorum has neither, because it was restored, corrupted or rebuilt
// with `--force`, the group is unlisted: the node keeps its data and does not serve it, and
// `status` warns. A command that names one of its volumes returns `unavailable`, so attached
// clients wait. So does any unknown name for up to 3 s after an election, until the nodes have
// reported.
//
// To restore such groups, rebuild the quorum with every node listed. A group stays unlisted if
// another volume has taken one of its names. To discard them, drain the node and empty its data
// directory.
//
// The quorum keeps a tombstone until every node has applied it, and the last 32,768 in any case.
