package replication

// # Commits and batches
//
// While 20 or more groups write to a node, its commits start at intervals of up to 1 ms, so that
// more writes share each one. A commit starts at once if it has 256 KiB. It also starts at once for
// a group that has been in nearly every recent commit, such as that of a client which waits for
// each reply.
//
// If commits take 1 ms or more, a second one starts halfway through the running one, whatever the
// interval. Commits finish in order, so replies stay in order and a seal waits for both. A node whose
// loop delays callbacks by more than 150 µs is near saturation, and runs one commit at a time.
//
// The mirror normally gets a write when its commit starts. A group with 12 unanswered writes sends
// each at once, so that the round trip overlaps the running commit. While several groups write, a
// commit holds 2 MiB of their writes. If commits run far below their peak rate, as on a machine
// that is short of CPU, that limit rises to at most 8 MiB, except for bulk writers.
//
// While several groups write, batches of less than 256 KiB to one peer also keep an interval: 25 ms
// to another region, and half of a mirror's round trip, at most 5 ms. A mirror within 2 ms has
// none. Neither has a batch to another region with a synchronous volume's write.

// # The mirror
//
// The mirror makes the loss of one node harmless. It keeps each write in memory, and commits it to
// its own store within about 50 ms. No client waits for that commit. Writers slow down only if the
// mirror falls 0.5 s behind, or 128 MiB wait for its store, so that its copy stays complete. They
// do not follow the store of a stalled or slow mirror.

// # Unconfirmed writes during a recovery
//
// A recovery can stall, as when its controller fails or a link is cut. The old owner's unconfirmed
// writes do not wait for it: they are offered to the remote follower whose link's budget has
// admitted them, which is usually the standby. The other one gets the offer if the first reports no
// copy within 0.3 s, or once its measured rate would miss the loss window, and after 4 s at the
// latest. Until then, that duplicate waits for its region's own offers, and the rate is measured only
// after those. Until a seal, the followers keep those writes only in memory.
//
// Node: offers the unconfirmed writes
//   - A stopped owner, and its sealed mirror: After 0.3 s.
//   - A mirror whose owner is silent: After 0.3 to 0.4 s.
//   - A mirror whose owner has closed its session, or whose owner's node runs another process or
//     disk: Within 0.1 s.
//   - A restarted owner or mirror: Even before a controller has registered it.
//
// Each byte crosses the link once. While a silent owner's connections still deliver its log, the
// follower copies nothing, and delays its seal by up to 1.25 s. A follower continues a partly sent
// write, reuses the blocks of incomplete batches, and finishes its copy even if the next epoch
// begins. The new owner then sends only what that follower still lacks. Writes whose replies the
// old owner held back are copied 2.5 to 4 s later, so that they do not delay acknowledged ones. The
// owner tells its mirror where they begin, and also stores that for its own restart. A new owner
// sends those writes only once no region is fetching acknowledged ones in time.

// # Seals
//
// A sealed replica never again confirms a write or grants a lease for that epoch. It stores the
// seal and reads its last sequence in one step, so it cannot confirm a write after saying that it
// lacks it. It may still copy writes from a stopped replica, and the next epoch removes those
// beyond its fork. Seals need no clock. A follower keeps a seal until the old owner has
// acknowledged it, even if that node is removed from the cluster.

// # Leases
//
// An owner serves a group only while it has a lease from the standby or the witness. It checks the
// lease before each reply, and again just before an acknowledgement enters the socket. A pause
// after that last check causes a late acknowledgement. Without one, requests wait. Leases come from
// followers and not from the quorum, so an outage of the quorum stops no I/O.
//
// The next epoch is committed only when every remote follower is sealed and its last lease has
// expired. If the old owner answers, its own seal and that of one remote follower are enough. A
// process that has served the epoch and also gets the next one needs no follower's seal, unless a
// rebuild could not fence every node of two regions. A fenced owner closes its connections without
// answering.

// # Fences in memory
//
// An owner with a slow or hung disk cannot store a seal in time. Once every remote follower is
// sealed, the controller asks that owner to stop, and the owner answers from memory. That answer
// ends the wait for the lease. It says nothing about the owner's disk, so the newest writes must
// come from a synchronized mirror.
//
// A follower whose disk has stalled for 1.5 s answers a seal from memory too. The fork must include
// every write that it holds, and a mirror supplies its last writes from memory. A crash can remove
// such a seal. The next epoch therefore commits only if the follower has not been registered again,
// and an owner takes no lease from its later processes until it has received the records of that
// time. That also holds if the follower is removed and added again, or restarts as 0.4.0.

// # Takeovers of attachments
//
// A volume's attachments are recorded in the quorum, so every new owner knows them. A takeover
// reaches the current owner in the same way as a deletion. The owner closes the old holder's
// connections, and drops their writes that have no sequence yet. Until the remaining writes are
// readable, that volume's new connections and reads wait.

// # Second remote copies
//
//   - The volumes of a consistency group share the number. A change to `--mode sync`, or a new
//     synchronous volume in the group, raises it to 2 unless you have set it. A change to `--mode
//     async` keeps it.
//   - The witness shares its link with other volumes' standbys, and replies wait for the standby
//     while that link's budget is used up.
//   - A witness whose share of the link is slower than the writes falls behind, and the volume is
//     `degraded` until it has caught up. If it falls 5 s behind 256 times without catching up,
//     writers are slowed to that link.
//   - A witness that reboots keeps its copy. Another node takes its role meanwhile, and begins a
//     new copy only after `rebuild_delay`.
//   - The copy starts only if it fits within 85% of a node's usable space. Above 88%, or for
//     another volume's second copy, the node gives up the copy of an asynchronous volume. If no
//     other node has room, `volume show` says so. The copy returns by itself once one has.
//   - A synchronous volume keeps its second copy on a full node, so its new data needs room in all
//     three regions. After a restart, it replaces its older blocks in place. The node gives that
//     copy up only if the data that it lacks does not fit, or if it is in the standby's region.
//     `--remote-copies 1` frees it.

// # Flushes that wait for a copy
//
// A synchronous flush needs the whole volume in other regions. If the last copy there is lost,
// which with `--remote-copies 1` takes one disk, flushes and FUA writes wait until it is rebuilt.
// The volume is `exposed` meanwhile, and `volume show` gives the reason. Reads and other writes
// continue, unless they follow a waiting FUA write of the group. A standby that is only down or
// unreachable causes no wait.

// # Drills
//
//   - The copy is read-only and does not change. Like a snapshot, it keeps overwritten blocks, but
//     on the standby only.
//   - Live volumes come first. A node that is 89% full closes the drills of groups that have been
//     written since, and `drill` then fails.
//   - It stays on its node when the volume moves. It closes with the command, or when that node
//     restarts or gives up its copy. The overlay is then useless.
//   - While the witness relays the log, the copy lacks the writes that only the witness holds yet.
//     A failover would keep them, so the reported loss omits them, unless the witness does not
//     answer.
//   - The time of the last surviving write is on the standby's clock.
//   - Its reads wait while the standby hears no controller.
//   - It opens at the witness if only that has a whole copy, and then closes once the standby has
//     replaced that copy. On a witness, the limit is 70% instead of 89%.
//   - It needs an administrator and a complete remote copy. The volume's tenant can open the URIs.
//   - A group has at most 16 drills and 16 verifications at a time.

// # Fair shares
//
// Shares apply to commits, disk reads, links and CPU time, and count bytes. The volumes of a
// consistency group have one share, and all volumes without a tenant count as one tenant. The reads
// of backfill, scrubbing and garbage collection together get one tenant's share. Garbage collection
// takes more while writes depend on it.
//
// A tenant has one share of all links from a node to a region. That share is approximate: if the
// bandwidth is saturated, a tenant whose standbys are on more nodes still gets more of it.
//
// Bulk writers pause between commits while a light volume of their node writes. That shortens the
// light volume's commits, and costs the bulk writers up to about half of their rate.
//
// A write is never divided between commits, so one of 32 MiB delays the other volumes for as long
// as the disk takes to write it. Clients that run on the node's own cores are outside these shares.
// docs/reference/performance.md has measurements.

// # Limits of a volume
//
// A volume that stays below a limit saves a burst of up to 200 ms of it. With `--max-iops 5000`, an
// idle volume can therefore start 1,000 requests at once. A request that is larger than the burst
// waits until the limit has covered it: a write of 32 MiB at 1 MiB/s takes 32 s. Connections that
// wait get equal shares of a limit, so a large request does not stop the others. `attach` waits for
// a delayed request, but a client with a timeout of its own may not.
//
// Reads of a volume's snapshots share its limits. A drill is served by another node, which applies
// the same limits separately.
//
// The node does not read a connection while one of its requests waits, so later requests on that
// connection wait too. Waiting requests take no memory from other volumes, are not logged as slow,
// and do not delay a handover.
