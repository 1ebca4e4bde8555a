package flow

// # Admission
//
// The owner replies before the confirmation only while the link's backlog fits in a budget.
// Otherwise the reply waits for room, or for the write's confirmation. Writers slow down to the
// speed of the link, and no request fails. Large writes and busy volumes wait first. A large write
// waits without a sequence for up to 100 ms, so that small writes of its connection can overtake
// it.
//
// A link's rate is measured after compression, and a write counts with its whole size until its
// compressed size is known (compression.go). While a link's unconfirmed log is at its limit, further
// writes wait without a sequence, so that a new owner has little to deliver.
//
// Constant: value
//   - Budget: What the link delivers in 260 ms, at no more than its mean rate of about 4 s.
//   - Limit of the unconfirmed log: What the link delivers in 750 ms, and at least 1.5 MiB. Beside
//     a much larger write, other groups' writes of up to 2 MiB get half of it.
//   - Largest write that is acknowledged before its confirmation: 2 MiB.
//   - Minimum budget, shared by a node's links to one region: 1.5 MiB, or 2.5 s of the node's share
//     of `guaranteed_bandwidth`.
//   - Lag at which a group stops acknowledging writes: 1 s.
//   - Bytes in flight on a link: About what it delivers in two round trips plus 125 ms, or in one
//     round trip plus 125 ms if it is saturated. A late follower adds its delay, up to 650 ms.

// # Late followers
//
// A follower that waits for its disk or for a CPU confirms late, although its link has spare
// bandwidth. The owner tells that from a queue on the path by four measurements: the follower's
// time in its store, the pauses that either process observes, what a lease takes beyond TCP's own
// round trip, and whether the region's other followers confirm sooner. It then keeps more bytes in
// flight.
//
// If that is more than the budget, each write on that link waits for its confirmation, and a
// volume's rate is limited by its queue depth. The witness gets the log too if it would confirm 260
// ms sooner. `guaranteed_bandwidth` lets the replies stay early.
//
// A varying delay in the network that all followers of a region share counts as a queue.

// # Duplicates
//
// The links to all other regions may share one bottleneck. While the standby receives a group's
// log, the witness gets that log too only in these cases (uplink.go):
//
//   - The node's backlog, with the duplicates, leaves within 3.5 s at the lowest promised rate.
//   - It is a probe of 128 KiB, or of 1/32 of the backlog if that is more.
//   - The witness's region alone delivers the exposed writes within 4.16 s at its measured rate.
//   - The standby's region will miss the loss window at the sum of both measured rates.
//
// The same holds for a new owner's inherited log, while the standby fetches it as a tail.
// Beside duplicates, an early reply needs the first case, or a region that needs at most 1 s.

// # Guaranteed bandwidth
//
//   - A node's share: The value divided by the number of nodes in its region, including those that
//     are down or draining.
//   - Writes that a node answers early: 2.5 s of its share, as one total for all other regions and
//     copies, or the default budget if that is more.
//   - Unconfirmed log that a new owner must deliver: The same.
//   - A link with a standing queue, at 70% of the share or more: Only light volumes use the share,
//     and the others the default budget.
//   - Any other delayed link, as to a late follower: The other volumes use the share too, up to
//     1.25 s of the measured rate.
//   - Bytes in flight to a region: At least 260 ms of the share.
//   - A link on which a batch has waited 1 s: Nobody uses the share for 10 s.
//   - Backfills: While a write to a region is 400 ms late, every node of its region sends backfills
//     there at only 256 KiB/s for each receiving node.
//   - A new node: It has no share and no minimum budget until every owner of its region has known
//     it for 5 s. Until then its first writes wait for another region.
//
// What a backfill has already sent, and the fetch of a failover, still take their part of the link.
//
// The window holds while each node gets the higher of its share and 1/16 of its own load. If the
// load is even and at most 16 times the value, a link of exactly that value is enough. The shares
// stay in force while no controller is available.
