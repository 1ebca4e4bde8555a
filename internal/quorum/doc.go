package quorum

// # The active controller
//
// The controller whose member is the Raft leader is the active controller. It polls each node about
// four times a second, and makes every decision. If its route to a region's nodes is cut, including
// those of its own region, it reaches them through a controller of another region.
//
// The other controllers forward administration calls to the active one. A controller answers
// `unavailable` if it knows no leader, or if it is a leader that no majority has confirmed for 2 s.
//
// A leader resigns if it commits nothing for 10 s while no majority is receiving its entries, as on
// a path that drops full-size packets. It restarts its member, and the other controllers elect a
// leader.
//
// Every 2 s, the leader also checks that its coordinator could execute a command. If those checks are
// late, it transfers the leadership in two cases, and at most once a minute:
//
//   - Its coordinator has made no progress for 10 s, or for a minute while the process computes. Each
//     such transfer doubles those times until a check succeeds, so a cluster whose records take longer
//     to load still gets an active controller.
//   - For 10 s, its threads have waited for a core longer than they have run, and for over half of
//     the time. That ends no term that is younger than a minute.

// # Starting a controller
//
// A Raft member that has forgotten what it acknowledged can elect a leader that lacks committed
// records. A controller therefore asks the others before it starts its member, and takes the first
// row that applies.
//
// Situation: action
//   - Another controller is the leader: The leader commits an entry without the caller, then
//     compares the caller's log with what it had acknowledged. A complete log starts. An absent,
//     unreadable or old one is replaced, and so is a damaged database.
//   - Empty directory with `--bootstrap`: Forms a new quorum only if every controller runs with
//     `--bootstrap` and an empty directory. Otherwise waits for a leader.
//   - Empty directory: Waits for a leader.
//   - Another controller has seen this member apply an entry that its log lacks: Waits for a
//     leader.
//   - A majority of the voters answers with usable logs: Starts. It first waits up to 2 s for the
//     other controllers, and lets those with the longest logs elect the leader.
//   - Otherwise: Waits.
//
// So `--bootstrap` has no effect on a directory with data, or in a cluster that any controller
// remembers.
//
// The nodes are a second check, for a restore that no controller notices. If a majority confirms
// that a node holds records which the quorum lacks, the controller changes nothing more. Its log
// and every command then tell you to rebuild the quorum.

// # Replacing a member
//
// `quorum replace` removes a member, adds it as a learner, and waits until the leader has promoted
// it. The controller moves its old state to `member.replaced/` and fetches a new copy, without a
// restart. The command waits until the other healthy voters are a majority of the configured
// controllers that have joined, and otherwise fails at its timeout. You rarely need it: a
// controller whose directory is empty, old or damaged requests the same replacement when it starts.

// # Changing the controllers
//
// Change: effect
//   - A new `quorum_address`: The controller keeps its data, and tells the others its address.
//   - A controller is added: It joins as a learner, and the leader promotes it.
//   - A controller takes the place of one with another name: Refused until the old one is removed.
//   - Controllers are removed: The leader removes the old member once no answering controller's
//     configuration lists it, and the others are a healthy majority.
//   - TLS is turned on or off: Restart every controller and node together, since only processes
//     with the same setting can connect.
//
// While a removed controller still runs, its removal also needs every configured member to answer.
// Stop it only when `quorum status` shows a leader and no `unconfigured` member.

// # Refused configurations
//
// To undo a removal, start the old controller again. A controller exits with an error if its
// configuration omits a voter and also has a new controller or a new `api_address`. Start it with
// the previous file. The same applies to one that was down during the removal.

// # Data directory
//
// Path: content
//   - `member/`: etcd's write-ahead log and database.
//   - `member.replaced/`: The state before the last replacement. It is never read, and may be
//     deleted.
//   - `observations`: The cluster ID, the controller's name, the controllers' addresses, and the
//     highest index that it has seen each member apply.
//
// Each stored value has a checksum, whose format is in `internal/quorum/checksum.go`. A leader that
// reads a corrupt value transfers leadership, and is replaced as soon as the other controllers are
// a healthy majority.
//
// Each commit of the database also stores a digest of the records' revisions. A database that no
// longer matches it, as after a lost disk write, counts as damaged and does not start.
//
// After each start, a controller also compares a digest of its records with the others'. It becomes
// active only once one matches, and is replaced if two differ. If the only two running controllers
// differ, both log that and wait for a third.
//
// Damage that crashes two starts in a row causes a replacement at the third, if the others have a
// leader. A start that is killed, or fails for lack of space or memory, does not count.
//
// Use a disk without volume data, because a slow `fsync` causes elections. The database has a quota
// of 8 GiB, and the controller compacts and defragments it by itself. At the quota, etcd refuses
// every change, including a failover. The leader clears that alarm once its database is 128 MiB
// below the quota.
//
// Each distinct name of a deleted volume keeps a record with its last generation, so that an old
// client cannot reach a new volume of that name. 180,000 such names took 113 MiB of the database,
// and about 1.6 KiB each of the active controller's memory. About 13 million would reach the quota.
// A rebuild forgets them.
