# The embedded quorum member

## Problem
etcd assumes that a member never forgets what it acknowledged. A region that returns with an empty or restored disk
breaks that in two ways. The member panics (`tocommit is out of range`) if the leader remembers more than it has. Worse,
if A lags, B and C commit a record, B is lost and C is restored, then A and C elect a leader without the record.
etcd's own guard against a repeated bootstrap passes when no peer answers. Yet a cold start of a majority must work.

## Options for an old disk
Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Count starts, as nodes do | A disk snapshot taken while the process runs has the current count. |
| Replace the member at every start | Needs no detection, but every restart copies the database and passes through a two-voter quorum. It says nothing about a cold start. |
| Start etcd, and drop its votes until it has caught up | etcd has no hook for incoming stream messages, and the panic remains. |
| Store each member's progress in etcd | In a cold start, it is needed before etcd runs. |
| **Ask the peers before starting etcd** | Chosen. |

With a leader, the answer is exact. The leader commits a barrier while the caller is stopped, so a majority without
the caller holds everything. It then compares the caller's last log index with Raft's `Match`, which prevents the panic.
etcd has no interface for `Match`. It first came from the expvar `raft.status`, and now from [the Raft node itself](#the-reset-was-wrong).

Without a leader, exact detection is impossible: if A has heard nothing from C since the backup, no message tells the
two histories apart. Each controller therefore polls and saves the applied index of the others, which covers every
backup older than the last contact. For newer ones, the members with the longest logs start first.

Bootstrap lists the random IDs of the processes that had the flag and an empty directory. That separates "I am the
last to notice a bootstrap that includes me" from "I was wiped", without timing. Its price is that all controllers must be up.

A wrong first guess: that `quorum replace` would be the normal path. Once the leader checks each starting member,
replacing it is the same call, and it is safe whenever the barrier commits. The command remains for other doubts.

## What etcd's source showed
- The conditions of all nested transactions are evaluated before any change. Two packed transactions that each read the
  other's key would both commit. `packTransactions` starts a new request at such a dependency.
- A joining learner compares every pair of peer URLs, and resolves both names when they differ, retrying for 30 s. The
  emulated WAN's names end in `.invalid`, so an emulated controller answers those queries in process.
- A joining member takes its ID from the first peer that answers. If that peer lags, it is the ID of the replaced voter,
  so the ID is compared with the leader's before the server sends anything.
- The peer transport takes no dialer, only `HTTPS_PROXY`, and tunnels only `https`. An emulated cluster without
  certificates therefore uses a self-signed one that nobody verifies.
- The peer transport reads the trusted authorities once. The server restarts in process when that file changes; all
  controllers were ready 3.2 to 4.1 s after a rotation combined with one process restart.
- The default retains 10,000 to 15,000 entries in memory. Entries here hold up to 512 KiB, so it is 1,000 to 2,000.
- `etcdserver` is used without `embed`, so the listener is the process's usual one, and transactions skip the gRPC
  layer with its limit of 128 operations.

## Measurements
One shared 32-core AMD EPYC machine. Three members in one process, no added delay, one run of `TestLoad`:

| Case | Result |
|---|---|
| 40,000 conditional puts of 300 bytes, 512 per request, 16 requests in flight | 636, 663, 719 ms |
| The same with 1,600 bytes | 1.84 s |
| Linearizable snapshot of 160,000 keys (100 MB of values) | 1.25 s |
| 300 puts/s of 4 KiB on top, open loop, for 120 s | 163 MiB after 20 s, 176 MiB from 40 s on; median 2.7 to 2.8 ms and maximum 11 ms in six sampled seconds |
| A wiped member is a voter again | 1.7 s |
| Defragmentation after deleting the records | 185 MB to 32 to 49 MB, in 0.75 to 0.87 s on each member |

Three processes, round trips of 40, 60 and 80 ms, nearly empty database; five concurrent runs of the tests of
`internal/controller`. Times run until every running controller is ready and answers through the leader.

| Event | Seconds |
|---|---|
| Bootstrap (20 samples, half with TLS) | 0.9 to 1.9 |
| Leader partitioned | 1.6, 1.6, 1.6, 1.9, 2.0 |
| Leader paused | 1.4, 1.4, 1.5, 1.6, 1.8 |
| Leader receives SIGTERM | 0.1 to 0.2 until it exits, then 0.2 to 0.3 |
| Follower killed and restarted | 0.6 to 0.8 |
| Follower restored, or wiped | 1.7 to 2.3, or 1.8 to 2.1 |
| Cold start | 2.2 to 2.6 |
| One link cut, until node calls are relayed | 0.8 to 0.9 |

Five earlier runs with a minimal coordinator were similar, except that one partition took 3.9 s. That was not
investigated; a split vote would explain it.

## Routing around one cut link
A timeout per call cannot select the route, because a fetch legitimately takes minutes, and one dead node looks like a
cut link. The router instead tracks silence per region and route: after 500 ms in which a route answers none of its
calls, calls also start on the other one. The constant polling of all nodes makes that signal continuous.

## Copies of the backlog
The fourth independent check paused the leader's region for 40 s on overloaded links of 4 MB/s, and killed another region 42 s after its return. The quorum then committed nothing for 54 s, with two live voters.
Three of six such returns left the old leader's applied index unchanged for 20, 87 and 98 s, with 3 to 4 MB in the new leader's socket and a database of 180 KB.

A new leader probes each follower, and in that state Raft sends the backlog again for every heartbeat response (`stepLeader`). A resumed process answers 400 heartbeats at once, and later entries wait behind the copies.

| Option | Result |
|---|---|
| Drop repeated messages | etcd has no hook in its transport, and `MaxSizePerMsg` is a constant |
| Let `active` wait for the applied index | Not built. The stall would remain |
| Reset the stream of a follower that lacks entries and keeps its position for 2 s | Chosen first (40bd996). It discards etcd's queue and the kernel's. One reset for each position lets a slow append finish |

With it, the next region's loss took 10.6 to 11.5 s in all of eight repeats of that schedule. The independent check then [still found a stall](independent-check.md#the-fourth-check).

Three versions of an end-to-end test passed without the fix, and were dropped. The likely reason is that a resumed process's read timeout races with its queued heartbeats.
The remaining tests covered the decision and the reset, not the stall.

## The reset was wrong
Two guesses above were wrong, and etcd's `peer.pick` showed both.

1. **No pause is needed.** Heartbeats have a stream of their own, so they are answered ten times a second while the first copy is still on its way. A backlog that takes T seconds is sent 10 T times, which takes 10 T².
   That is why the tests with a pause and a fast link passed. At the 20 KB/s that one connection got on the overloaded link, a backlog of 85 KB explains the 177 s.
2. **While the stream of appends is closed, etcd puts appends on the stream of heartbeats.** The reset, or any reconnection, could move the copies there. Commits then worked on the new stream
   while ReadIndex waited behind the copies, which is what the check saw.

With a listener that limits each stream to 256 KiB/s and a backlog of 256 KiB, both reproduce in one process, in four runs of four: 11 to 12 copies were sent, and 1 to 2 on the stream of heartbeats within a second.

| Option | Result |
|---|---|
| Reset every peer connection whose queue is old | Not built. It also interrupts a backlog that is merely slow, and the copies return |
| Drop a repeated append, with exponential backoff | Not built. It leaves log T copies, and needs a timer |
| Decode and filter etcd's streams in the HTTP handler | Not built. The stream of appends has a stateful, unexported encoding |
| **Remove the entries from probes, and from appends that would join the heartbeats** | Chosen. One copy, in 40 runs of 40. It costs one round trip after an election or a reconnection |

etcd has no hook for outgoing messages, so the filter replaces an unexported field by reflection. A version that changes the field fails every test that starts a member.
The same access replaces the expvar, which described only the last server that a process had started, so the tests in one process now check `Match` too.

A member that was paused or cut off counted as ready while it still lacked its backlog, so its region became `active` too early. It now also needs what the leader had applied one poll before.

## Five more stalls
"One copy" was true only of my test. The fifth independent check and a review found these, each with two live voters.

| Stall | Evidence | Change |
|---|---|---|
| Copies still passed. The filter reads the follower's state when it sends, not when Raft built the probe, and a stale rejection restarts the replication too | 2 to 7 copies in 13 of 30 rounds. On a local cluster, 2 of 12 resumed leaders, once with 20 s without a commit | Each stream remembers the entries that it has carried, and drops repeats for 3 s |
| The write deadline of 5 s covered a whole entry, which then restarted | 500 KiB at 300 kbit/s on real TCP: no commit in 80 s | `TCP_USER_TIMEOUT`, which counts only time without an acknowledgement or with a closed window. A reader of 20 KiB/s on loopback still reaches it. A deadline for each 16 KiB also worked (21 s), but needed `TCP_NOTSENT_LOWAT` as well |
| An election discarded a partly delivered append of 1 MiB | 960 KiB at 64 KiB/s, with a stall of 2.2 s every 10 s: no commit in 100 s | Appends are split at 16 KiB: 18 to 19 s. Transactions are packed into entries of 64 KiB, not 512 |
| A proposal that timed out stayed in the log, and was proposed again. Floors were proposed every second regardless | 250 KiB at 20 KiB/s: 4 copies, 50 s instead of 12.5 | The error waits until the leader's log is applied, since etcd itself waits at most 7 s. One floor of a node is in flight |
| The HTTP server's read timeout ended a snapshot after 300 s | One that needed 320 s never finished | A timeout of 15 s for each read. With none, a stalled snapshot was not retried in 90 s |

A repeat that comes over 3 s after an unrelated one still passes: two copies in 8 of 45 rounds. That is at most one more copy every 3 s, and only while stale responses arrive, so it stays.

## Half-open streams
On separate machines at 9 Mbit/s, a failback under overload then saw no commit for 47 s, with three voters and working heartbeats. That was my doing.
I guessed that the quorum's connections starved beside the log's BBR, but BBR was already the default there. Samples of the sockets showed the cause:

1. Retransmission backoff reached the new `TCP_USER_TIMEOUT`, which closes a socket without telling its peer.
2. The follower only reads, and kept its end for 27 to 32 s, until a keepalive. **etcd's read timeout of 5 s is not in force**: `NewTimeoutTransport` puts it in `Dial`, and `DialContext` is set too.
3. Meanwhile the filter sent that follower no entries. The samples caught this for one follower at a time; that both were affected in the 47 s is inferred.

The read timeout is restored, and a test with half-open streams fails without it. Every connection that is dialed to another region, and each of the quorum's, now has the log's TCP settings.
Without a stream of appends, one part of up to 32 KiB at a time goes with the heartbeats; a larger entry waits for the stream. Those two changes were not measured alone.

The same logs had 280 to 350 aborted TLS handshakes in three minutes. A call that timed out closed its host's idle connections, which in net/http also cancels a handshake in progress. It now does so only if it had a connection.

## Which workarounds remain necessary
[One batch of floors a second](idle.md#floors) removed most of the steady proposals. etcd keeps about 1,100 entries, not the 1,000 to 2,000 stated above, so they had filled its log in 3.5 s on 300 nodes.
Each workaround was then disabled alone, and the tests of slow links were run once. None could go: a failover or an outage still creates a backlog, and the tests create theirs without floors.

| Disabled | Tests that fail |
|---|---|
| The whole append filter (reflection) | `TestBacklogCrossesASlowLinkOnce`, `TestStaleRejectionsDoNotRepeatTheBacklog`, `TestBacklogStaysOffTheStreamOfHeartbeats` |
| Probes without entries | `TestProbeCarriesNoEntries`, `TestCommitsContinueWithoutAppendStreams` |
| Dropping repeats | `TestStaleRejectionsDoNotRepeatTheBacklog` |
| The limit on the stream of heartbeats | `TestBacklogStaysOffTheStreamOfHeartbeats` |
| The streams' read timeout (reflection) | `TestHalfOpenStreamsAreReplaced` |
| The wait after a proposal's timeout | `TestSlowEntryIsSentOnce` |
| Splitting appends | None, because its test called the function directly. It now goes through the filter |

Splitting stays because its stall was measured above (no commit in 100 s), and does not depend on floors.
Two other uses of reflection were not disabled, since they are no workarounds for load. Raft's `Match` exposes a restored member, and the dialers check the peers' names.

## The figures at e91757d

One shared 32-core AMD EPYC machine; Raft's heartbeat is 100 ms and its election timeout 1 s.
`go test -v ./internal/controller` prints these times, with three processes and round trips of 40, 60 and 80 ms:

| Time until every running controller is ready and answers, after | Range of five runs |
|---|---|
| Bootstrap | 0.9 to 1.9 s |
| SIGTERM of the leader | 0.3 to 0.5 s |
| Partition of the leader | 1.6 to 2.0 s |
| Start of one controller with an empty or old directory | 1.7 to 2.3 s |
| Start of all controllers | 2.2 to 2.6 s |

`EPOCHVOL_LONG_TESTS=1 go test -v -run TestLoad ./internal/quorum` uses three members in one process, with no added
delay. 40,000 transactions of 300 bytes commit in 0.64 to 0.72 s. With 100 MB of records and 300 puts of 4 KiB per
second for two minutes, the database stays at 176 MiB.

## The rules for slow links at e91757d

On a slow link, the leader sends a member's backlog once and in small parts, and retries no proposal that is still in its log.
A stream between members is replaced after 5 s without progress, and the transfer of a snapshot after 15 s.

## The check against the nodes at e91757d

Controllers observe each other's progress about twice a second. The nodes are a second check, for
[a restore that no answering controller can see](../docs/reference/guarantees.md#limits). Each active controller commits a random term ID
before its first change, and a node stores the revision and the term of its records. If the quorum's last 32 terms
contradict a node, the controller changes nothing more, and its log and every command say so.

A node can also be ahead of a controller only because that controller is outdated, for example while its disk hangs. That
controller answers `unavailable`. It advises a rebuild only after a majority has confirmed that the quorum lacks the node's revision.

## Maintenance of the database at e91757d

Use a disk without volume data, because a slow `fsync` causes elections. Overwritten values are compacted away after
10 to 20 s. The database is defragmented when more than half of it, and at least 128 MiB, is free.
