package health

// # Causes
//
//   - `disk_slow`. Meaning: Commits take over 3 times as long as on the region's other nodes, and
//     at least 1 ms longer. A busier node is allowed more. What to check: The disk, and its
//     provider's limits.
//   - `network_slow`. Meaning: Its shortest round trip within the region is 10 ms or more without
//     the wait in its own event loop, and the delay is its own. What to check: The node's network
//     interface.
//   - `cpu_starved`. Meaning: The process runs for less than a quarter of the time, and the other
//     nodes for much more. What to check: CPU quotas, steal, other processes.
//   - `disk_hung`. Meaning: A write or the probe has not finished for 2 s, and no read for 1 s. No
//     new read starts while a write has waited for 1 s. What to check: The kernel's log.
//   - `files_missing`. Meaning: The data directory was deleted, moved or unmounted. The node
//     acknowledges and confirms nothing more. What to check: Mount or replace the disk, then
//     restart the node.
//   - `crash_loop`. Meaning: Three processes in a row have ended within 5 s of their first answer.
//     The node counts as lost until one runs for 5 s. Its complete mirrors already take over at the
//     start that follows a second crash within 5 s. What to check: The node's log.
//   - `silent`. Meaning: The node does not answer the controller. What to check: A node is lost.

// # What happens to a slow node
//
// A node is slow once one of the first three causes has held for 5 s longer than it has not. A disk
// without load gets 20 s, because it delays no client. A node that may only be overloaded first
// sheds load, which postpones its verdict once, by 5 s. That requires busy peers, or a long round
// trip on a node with more than its share of the work.
//
//   - Each group that it owns is handed to its mirror. A group without a complete mirror, such as
//     one with `--local-copies 1`, is first copied to another node of the region, at the speed of
//     the slow node. During a region's outage, space limits these moves.
//   - It no longer counts as a mirror once the owner has acknowledged the verdict, and has begun to
//     send the log to another node. It still takes over from an owner that failed earlier.
//   - If no other node can be the mirror, it keeps that role. A slow disk then delays no write,
//     since a mirror answers from memory. With the other two causes, a write waits for that mirror
//     or for another region. So a group drops it once it is 20 writes ahead of two a second, and
//     gets it back at most 12 s after its last write. Meanwhile `status` warns, and the group waits
//     for an owner that fails.
//   - Where it is the standby, the witness receives the log too, and writes follow the faster of
//     the two. A volume is `degraded` while that standby is far behind, and gets another standby if
//     this lasts for `rebuild_delay`.
//   - It keeps its data, and gets no new replica.
//
// It is used again after 5 s of normal measurements. That time doubles, up to 11 minutes, whenever
// it becomes slow again within 30 minutes. It is used at once if the region's other nodes are all
// down or draining.
//
// Its groups return after a further 5 s, which is its probation. A node with a disk quota looks
// healthy without load, and is then slow again. So the probation grows:
//
// The node is slow again within: next probation
//   - 2 minutes of its first probation: 1 minute.
//   - 2 minutes of that one: `rebuild_delay` (10 min).
//   - 30 minutes of a later one: Twice as long, up to 64 times `rebuild_delay`.
//
// A planned restart of the node ends a probation, and so does a change of the active controller.

// # Busy nodes
//
// Machines differ in speed, and volumes in load. A node that has more work than it can carry hands
// busy groups to their mirrors. That copies no data, and pauses each group for a few round trips
// between regions, or for seconds in an overloaded cluster. A client with a fixed URI must then use
// the new node; `attach` follows by itself. The controller logs `a node is overloaded`, and
// `epochvol_moves_total` counts the moves as `hot_node`.
//
// A node's work is 2.5 times the bytes written to its own volumes, plus the bytes read from them,
// plus the bytes that it stores as a mirror or a standby. Its share is the part of its region's
// work that corresponds to its `capacity`. Its delay is the sum of its commit time, its local round
// trip and its wait for a CPU.
//
//   - `excess_load`. When: For a minute, its work has exceeded 1.1 times its share, and that share
//     plus 16 MiB/s. What leaves: The excess. Where to: Mirrors with a normal delay that stay
//     within 1.1 times their share.
//   - `long_delay`. When: For 3 to 6 s, its delay has been 1.5 times the region's median, and 12 ms
//     longer. An excess of 5 ms suffices once its mean over about 30 s shows that too. Its work or
//     its share is at least 32 MiB/s. What leaves: Any excess, and at least 5 to 20% of its work.
//     That repeats every 4 s while the delay lasts, even until the node owns nothing. Where to:
//     Mirrors with a normal and clearly shorter delay that stay within 1.3 times their share.
//   - `outlier`. When: It is about to be declared `network_slow` or `cpu_starved`, and has over 1.1
//     times its share. What leaves: The excess. The verdict follows if the node is still an outlier
//     5 s later. Where to: Any mirror that has not had this symptom itself in the last 10 minutes.
//
// A node that has shed load takes back at most 3% of its share a minute. Unless a peer is
// overloaded in turn, it does so only while its mean delay is no longer than the region's median,
// and up to 0.9 times its share. So a slower machine keeps less work, and has room for the next
// burst. A change of the active controller ends that memory.
//
// Such a node keeps its mirrors and standbys. Their owners treat it as a late follower.

// # What is not slow
//
// Nodes are compared with each other, so a burst that slows a whole region moves nothing. At most a
// fifth of a region's nodes are slow or on probation at a time, or one in a small region. The only
// node of a region is never slow.
//
// A severe fault waits only for the handover of an excess, and not for another node's probation,
// which it ends. Severe are `cpu_starved`, commits that take 6 times as long as the other nodes',
// and a local round trip of 30 ms.
//
// A machine with saturated CPUs has both longer commits and longer round trips than its peers,
// whereas a fault prolongs only one of them. In a region of three or more nodes, up to 15 ms of
// such a common delay counts as neither `disk_slow` nor `network_slow`.
//
// A node with CPU steal still does most of its work, so beside busy peers it sheds load instead of
// being declared slow. For each percent of the time by which it runs less than they do, it is
// allowed a further 3 ms of delay. That allowance does not apply to `cpu_starved`. The peers count
// as busy in each of these cases:
//
//   - They run for less than 97% of the time.
//   - They have local round trips of 1 ms.
//   - Another node of the region waits for the return of its groups.
//
// A slow disk is detected later while the region's other nodes are saturated, because their commits
// are long too. In a replay of saturated machines (journal/bugs/late-takeovers.md), a disk at a
// tenth of its speed was detected within 13 s in each of 1,132 trials, and no healthy node was
// declared slow.
//
// To make idle and busy disks comparable, each node writes and reads one block of the file
// `disk-probe` in its data directory twice a second. An idle node repeats a late probe up to 16
// times, and reports the fastest. While it is `disk_slow` it does so continuously, up to 1,000
// times a second, because a disk with a rate limit is fast when it is idle.
//
// Reads can hold a healthy disk at its limit of IOPS, which an idle peer does not show. Before such
// a disk counts as slow, one peer reads its own `disk-probe` at full speed for a second, and
// repeats that every two minutes. Rates within a factor of 3 count as equal. A peer that reaches
// 8,192 reads in that second shows no limit, so the busy disk can still count as slow.
