package recovery

// # The steps
//
//  1. Seal. The controller seals the epoch on every reachable replica. With both remote followers
//     sealed, the old owner cannot renew its lease. The controller waits until the last lease has
//     expired, unless the old owner answers and stops by itself. Groups are sealed in batches. If a
//     node is 0.5 s late, the groups that do not need it continue.
//  2. Choose the fork. The fork is the highest sequence up to which the sealed replicas together
//     have every write. The quorum records how far the log is known to be confirmed. If the fork
//     would be lower than that, recovery waits for the missing replica. A move or a mirror's
//     promotion omits an unanswered large write.
//  3. Fetch. The new owner copies the writes that it lacks from the other replicas. That has its
//     own part of each commit, and backfills from the same node pause.
//  4. Commit. One compare-and-swap in the quorum records the new epoch, its owner and the fork. If
//     two controllers try at once, only one succeeds.
//  5. Serve. Each replica removes any write beyond the fork. The new owner accepts clients once it
//     has a lease and a remote follower has confirmed the fork.

// # The queue
//
// Every 100 ms, a round visits the groups that may lack a working owner: those of a node that is not
// up, has restarted or sends no report, and those whose status is absent or not serving. Its steps
// precede placement, listings and scrapes on the loop. findBlocker decides whether an attempt may send
// its seals, and GetBlockedReason is the only source of `blocked_reason`. A blocked attempt is
// repeated after 0.5 s, or after 0.1 s for each 1,000 waiting groups.

// # Promotion of the mirror
//
// A seal cannot be undone, so the controller first checks that the promotion will work:
//
//   - Every remote follower answers the controller, even with a stalled disk, and has not heard the
//     owner for 3 s. A stall of the owner's whole region does not count.
//   - A remote follower still hears the mirror. This distinguishes a lost node from a lost region.
//   - The mirror is synchronized, and the region has a second full copy, normally the mirror's own.
//
// That copy can lack writes after a restart, or after a stall of its disk under load, which affects
// the node's busiest volumes first. It then fetches the missing writes from the other regions
// before the takeover. An owner that resumes meanwhile keeps the volume. If the fetch outlasts
// `node_timeout`, the standby takes over instead.
//
// A node is heard only while it could serve: its disk works, its leases arrive in time, its path
// carries full-size packets, and it is in no crash loop. The same rule decides whether a region is
// lost. A volume is handed only to a node that one of its remote followers hears.

// # Failover of a region
//
// When both other regions have heard no node of a region for `region_timeout`, the controller marks
// that region `failed`. It promotes the standby of every group that the region owned, or a witness
// with a full copy if that standby is down. One cut link causes no failover, because the third
// region still hears both sides. A node that has just started gets up to a minute to receive its
// records.

// # Other failures
//
// Failure: reaction
//   - The owner restarts at once: The same node starts a new epoch. Nothing is lost.
//   - The owner is lost, and the mirror's disk hangs: The standby or a full witness fetches the
//     newest writes from the mirror's memory, and takes over within 8 s. Nothing is lost, and the
//     volume later returns by itself. If that copy is behind, or all disks of the region hang, the
//     usual timeouts apply.
//   - The owner is lost, and the mirror has no full copy: After `node_timeout`, the standby fetches
//     the newest writes from the mirror and takes over. Nothing is lost, and the volume later
//     returns by itself.
//   - The same, and the standby awaits its comparison: Recovery waits for the node. An empty disk
//     or `volume promote` ends the wait.
//   - The same, and the standby is compared, but its region is `resyncing`: The witness fetches
//     what it lacks, and takes over unless that region becomes `active` first.
//   - The owner is lost, and no mirror is synchronized: Recovery waits for the node. An empty disk
//     or `volume promote` ends the wait, with a reported loss.
//   - The mirror is lost: Another node of the region takes the new writes, and gets a full copy
//     after `rebuild_delay`.
//   - The standby is lost or unreachable: The witness takes the new writes. After 3 s, a complete
//     mirror or witness can take over without the standby. A new full copy starts after
//     `rebuild_delay`.
//   - The standby's node is away for `node_timeout`: Another node of its region receives the new
//     writes too, unless they are few. That shortens a failover, which never waits for the added
//     node.
//   - A region stays down: The other two keep two remote followers and a full mirror for each
//     group.
//   - A node is slow: Its groups move to their mirrors.
//   - The quorum is down: I/O continues. Nothing fails over, and a node that restarts does not
//     serve.

// # Blocked recoveries
//
// If an owner and its mirror fail together, as with a rack that is not declared as a failure
// domain, their volumes wait, since the last writes may yet return. Bring the owner's node back if
// you can: the volume is served once the mirror is back too, or after `node_timeout`. A restarted
// mirror does not take over by itself, but a promotion keeps the writes on its disk. Otherwise
// `epochvol volume promote --blocked` shows what each volume would lose, asks once, and fails all
// of them over. It never forces a promotion.
//
// A failover also waits if a replica that it needs is down, or if the new owner cannot read from
// it, as behind a firewall rule. A failed region fails over without such an unreadable node, and
// reports the loss.
//
// If a failed region's mirror returns with the only reachable full copy, the volume waits
// `node_timeout` for its owner, which would lose nothing. The mirror is then promoted, with a
// report and a new export name as in any failover.
//
// A new owner needs a lease from a node of another region, even after `--force`. If the home region
// and the witness are both down, another node of the witness's region replaces the witness once
// that has been down for `node_timeout`. If no such node runs, the volume is not served until you
// start one. `volume show` and the command's preview say so.

// # A second failure during an outage
//
// Failure: result
//   - A node crashes, restarts or loses its disk: Its volumes move to their mirrors in about 4 s,
//     without loss. Other volumes continue.
//   - A follower's machine stops answering without closing its connections: Synchronous flushes
//     wait for up to about 1 s.
//   - An owner fails before its mirror is complete, and no standby is rebuilt yet: The volume waits
//     for that node. If its disk is lost, the older blocks are only in the failed region.
//   - A witness loses its disk before the standby is rebuilt: Synchronous flushes wait until a
//     follower has the writes since the region failed.
//   - The only node of a region fails: Volumes of the other region have no lease, and pause until
//     it returns.
//   - The link between the two regions is cut: Every volume pauses after 3 s, until the link
//     returns.
//   - A controller fails, in a cluster with three: I/O continues, but nothing fails over, and a
//     node that restarts does not serve.

// # Reference copies
//
// After a failover to an uncompared standby, the former owner's copy is kept as the reference
// through every move and failover, and no comparison discards any copy meanwhile. The report stays
// `open`, with `is_standby_uncompared`. A failover at sequence 0 inherits no block, and needs no
// reference.
//
//   - The reference matches. Report: Completed as usual. Export name: Unchanged.
//   - The copies differ. Report: Stays `open`, with `is_loss_possible`. A new epoch begins, whose
//     report and event have the reason `copy_mismatch`, and `status` warns. Export name: Changes.
//   - The unmatched reference, or another uncompared copy, becomes the owner. Report: Stays `open`.
//     Export name: Changes.
//   - The reference's disk is lost, or `node drain --force` abandons it. Report: Stays `open`.
//     Unless the name has changed since the failover, a new epoch begins, whose report and event
//     have the reason `copy_uncompared`. Export name: Changes.
//
//   - Once the reference's node is up, its copy is compared as the standby, or as the mirror if the
//     volume is in its region. That includes a draining node, and one in the owner's failure
//     domain. A planned move to its region waits for the comparison. A wrong block that has been
//     overwritten by then goes unnoticed.
//   - The volume cannot be cloned, or restored by Kubernetes, while it has a reference. Unless the
//     reference matches, its snapshots get new IDs and export names, and are no bases of backups.
//   - If the copies differ after a node's failure, the volume returns to the former owner, which
//     repairs the others.
//   - If they differ after a region's failure, that region stays `resyncing` until you choose.
//     `volume promote --force` keeps the former owner's copy, and emptying that node's directory
//     keeps the present owner's.
