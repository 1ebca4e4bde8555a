package transfer

// # The order of backfills
//
// A partial copy protects nothing, so a node runs a few backfills at a time. Each backfill first
// reads one chunk, which completes a small hole and measures a large one. The node then sorts them
// by these rules, in descending priority:
//
//  1. A synchronous group whose flushes wait for the copy. Other first copies from another region
//     pause meanwhile.
//  2. The group with the fewest complete, reachable copies.
//  3. A copy within the region before a copy across the WAN.
//  4. A catch-up before a first copy.
//  5. The least remaining data.
//
// While an owner supplies the mirror of a group that has no other copy, as after a failover, each
// of its first copies to another region gets about 2.5 MB/s. Rule 1 overrides that.
//
// `status` and `volume show` estimate the remaining time. A running backfill has its own estimate.
// A queued one has the time that all backfills of its node need, at their rate of about the last 30
// s. The time is unknown while a backfill waits for space.

// # Sources
//
// A follower in another region than the owner reads from a complete copy in its own region if there
// is one. A standby that moves within its region therefore receives only the live log across the
// WAN. A change of the source keeps the progress, as does a restart.
//
// The owner supplies the data if the other copy is unreachable, has a corrupt block, or has not
// been compared since its region returned. It also supplies a follower that it has reset after a
// failed verification.

// # Share of the disk and the network
//
//   - The destination's commit. Without clients: 4 MiB. With clients: 512 KiB.
//   - The source's reads. Without clients: Up to four chunks of 2 MiB at a time. With clients: One
//     chunk of 128 KiB at a time for each backfill, with the fair share of one tenant.
//   - The link. Without clients: What it delivers in 0.5 s, up to 64 MiB in flight. With clients:
//     Once the log queues for 50 ms: a quarter of the log's rate, and at least 256 KiB/s.
//
// `backfill_rate` adds a fixed limit, for a link that is metered or shared with other systems.

// # A catch-up without room
//
// A standby without room for both versions of a block overwrites the old one, but only while a
// reachable witness holds its holes. If the witness lacks them, it backfills them first. Such a
// catch-up needs space only for the blocks that it adds, so missed overwrites fit at any fill.

// # The relay
//
// While the owner cannot supply the standby, the witness forwards the log to it. The owner slows
// the writers so that the standby stays about 10 s of transfer behind. A standby that is down, full
// or slow, or that fetches less than 16 KB/s, slows nobody, so the recovery time then grows.
//
// A relay also takes over from a slow backfill, and each continues where the other has stopped. The
// backfill pauses meanwhile, unless the witness sends nothing for 2 s. A backfill is slow if both
// of these hold:
//
//   - It reaches neither half of the witness's rate nor half of `backfill_rate`, which counts as
//     256 MiB/s if it is not set.
//   - It has lasted 10 s, or has fallen below 16 KB/s.

// # The fill of a clone
//
// A clone takes as much space as a copy would. It starts on its source's nodes, and reads the
// source's blocks there. Each of those nodes then copies the blocks within its own store, one clone
// at a time. This fill reserves its space first, and shares the disk like a repair. `backfill_rate`
// limits it too.
//
//   - The command is refused unless the owner's region and the standby's have room for every clone,
//     within 88% of their nodes' usable space. Earlier clones count with their full size.
//   - A node keeps the source's blocks until its fill has copied them, even if the source or the
//     snapshot is deleted. Until then, an overwrite of the source takes new space, as with a
//     snapshot. The fill frees the older version once the clone has copied or overwritten that
//     block, unless a snapshot or another unfilled clone has that state. `epochvol_unfilled_clones`
//     counts the unfinished fills of a node.
//   - A fill without room waits, and its node logs the missing bytes. The clone keeps working, but
//     each first overwrite of a block takes new space. It moves if another node has room. Otherwise
//     add a node, or trim or delete the clone.
//   - A node holds unfilled clones of at most 1,024 states of one source. A clone of another state
//     stays `cloning` until one of those fills has ended.
//   - A role leaves the source's node if that node has 4 more of that role than its share of the
//     region. A few clones therefore stay, and a hundred spread over the nodes. Those copies stay
//     within each region. A second remote copy moves only for space, because its replacement
//     crosses the WAN. Each move of an owner is a handover, so use `attach` or look up the URI
//     again.
