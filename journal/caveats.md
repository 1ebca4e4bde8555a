# Caveats: which were defects

## Problem
The documents listed limits under which default settings lost data or gave a wrong answer. Each was first reproduced, then fixed or kept with a reason.

## A restored node disk
A restore was detected only from the quorum's record of a store's position, which is 2 s old, or as old as an outage of the quorum.
`restored_disks_test.go` stops the quorum, copies a disk, writes, and restores the copy.

| Restored | Before | Now |
|---|---|---|
| Owner with unshipped writes, no mirror | **Lost, no report**, same export name | Failover with a report |
| Owner with a mirror | Nothing lost | The same |
| Owner, while the standby is down | **Synchronous flush lost, no report** | Waits for the standby; nothing lost |
| Owner that is behind its standby; old owner of a lost region | **Report `complete` with 0 writes** | The report says that it cannot list them |
| Standby of an idle volume | **`protected` while it lacked writes**; the next failover blocked | Rebuilt |
| Standby, and the home region is lost | **Promoted; synchronous flush lost** | Waits for the owner or for `--force` |
| The same, and the witness restarts | **Report `complete` with 0 writes** | Still promoted, but the report says that confirmed writes are lost |
| Witness, to before its seal | **The fenced owner got a lease and served reads** | Its leases no longer count |
| Mirror, and the owner's disk is lost | Reported | The same |

Options:
- **Compare each group's sequences at recovery.** That existed. It misses unshipped writes, seals and any peer that is absent at that moment.
- **Recognize a copy locally**, by inode or birth time. A block-level snapshot keeps both. Built later, for files only; see below.
- **Every peer message carries the store's durable position** (chosen; about 14 bytes a message). Peers report it, the coordinator stores it for silent nodes too,
  and a starting store keeps its ID only after its peers have reported. The existing handling of a new store ID does the rest.
- **Peers store what they heard.** Each such write advances their own position, so an idle cluster would never stop writing. Not built.

Found on the way:
- The idle standby's case needed no restore. A power loss closes no session, so the owner kept the old confirmation, and a backfill did not resume. A new incarnation now resets the log session.
- Seed 5537: a restored disk kept its store ID through `node remove` and `node add`. The removed node's position is now kept.
- An owner's restart sealed only the witness while the standby, the one replica that knew better, was still starting. It now waits up to 6 s for such a follower.

What remains was measured with a temporary fault that restores a copy at most 1.5 s old, among the usual faults: 57 of 5,000 seeds failed before, and 12 after.
In 6 of those no running peer had heard of a later state. In the others, the peers that had heard of it restarted or were cut off before the quorum recorded it.
Only the client knows then, so a `Device` now compares its writes with every new epoch's fork. The random seeds still restore only older copies.

### Local evidence of a copy
The node that is restored to time 0 after running, cut off, until time 1 has the same disk, peers and quorum as one that crashed at time 0. So no rule
recognizes every block-level snapshot, short of treating every crash as a loss. Files can be recognized, but a restore and a move are the same `cp`.
What separates them: a copy of a **closed** store is old only if the original started again, and the quorum records each start before it serves. That case was already exact.

| Option | Verdict |
|---|---|
| Any change of inode gives a new store ID | Every move would rename exports, and moving a whole cluster would need `--force` |
| The inode number alone | A directory that is removed and copied back can get the same numbers |
| Birth time; the filesystem's UUID | Not every filesystem has the first, and a restore keeps the second |
| `ctime` against the last commit's time | It would see a copy in place, but `chown` or a clock step would discard every store ID |
| The identity in the superblock | It covers nothing more, and an operator could not override it |
| **A marker with its own inode number and generation, while the store is open** | Chosen. A mismatch discards the store ID, as lost data does. |

A stop overwrites the marker instead of removing it, or a second `rsync` without `--delete` would keep the first one's. A filesystem without
`FS_IOC_GETVERSION` gets no detection, because a false alarm after a power loss of all regions would block every volume. A store without a marker, such as the format fixture's, opens as before.

`TestCopiedOwnerDirectoryLosesNoWriteSilently` has an owner without a mirror, and one write that no other process hears of:

| Copy | Before | Now |
|---|---|---|
| While it runs, before the write | **Lost, no report**, same export name | Failover with a report |
| After SIGKILL | Nothing lost | Nothing lost, but a report and a new export name: the price |
| After SIGTERM | Nothing lost | The same |

Still unrecognized locally: snapshots, and a copy over the existing files of a crashed node.

## A restored controller
The coordinator stopped if a node's revision exceeded the quorum's. Once the restored quorum had committed enough, that test passed, and the next
full assignment **deleted the volumes that the quorum had forgotten**.

- **Wait for every node before the first change.** It fails if the controllers start before the nodes. Not built.
- **Ask the nodes before a member votes.** That would avoid the rebuild, but a false positive stops the quorum during a region loss. Not built.
- **Terms** (chosen). A coordinator commits a random ID before its first change, and nodes store it with their revision. The check is then exact at any later time,
  within 32 terms, for one write per election. The loss itself is not prevented, and needs `quorum rebuild`.

Not tested: the return of the absent controller if no node knew of the lost entries. From Raft's source, it cannot follow until it gets a snapshot or is replaced.

## A corrupt block in the only copy
It stopped an owner's restart. The same read is in every backfill and in a failover's fetch.

- **Skip the write.** The block would show older data, which is a wrong answer.
- **Replace it with a marked block that has a valid checksum.** That destroys bytes that may be readable later, and makes digests differ.
- **Send a placeholder with the original checksum** (chosen). The receiver holds an ordinary corrupt block: reads fail, digests match, and a later good copy repairs it.

It had three consequences, each with a test. The tail cache returned data unverified. Recovery took a last commit with a placeholder for a torn one. A partial write completed
the placeholder into a valid block. Sending it at once also lost the last good copy, because a retired standby deletes its data when its successor is complete; hence the wait of 30 s.

## Assumptions about other software

| Assumption | Checked against | Verdict |
|---|---|---|
| etcd applies only entries that are in its own durable log | `etcdserver/raft.go` of 3.7.4, `rawnode.go` | **Wrong**: it applies while it saves. A power loss could make an intact member look restored. Raft's own applied index is used now. No test reaches that window. |
| After a failed `fdatasync`, a restart reads the disk | Published analyses of Linux's writeback errors | **Wrong** with the page cache, whose pages are then clean. Opening a file drops them. |
| NBD: ordering, FUA, structured replies, mandatory TLS | `proto.md` | Right. `NO_HOLE` reserves nothing, as documented: every overwrite in a log needs new space. |

The rest was checked against the source of Linux 6.12 and etcd 3.7.4, and the man pages 6.03. Experiments ran on Linux 7.3.

### Wrong

| Assumption | Source | Effect, and the fix |
|---|---|---|
| etcd's database returns what was stored | Experiment; bbolt checksums only its meta pages | One flipped bit in one member changed a record, renamed it or hid it, and nodes delete a group that the leader's records lack. Each value now has a CRC of key and value, and such a member is replaced. etcd's own hash check was not used: its alarm stops the whole quorum. Revision numbers, tombstones and bbolt's structure remain unchecked, as do older values until they are rewritten. At first any value without a trailer passed, and so did one whose checksum and magic were both overwritten. It must now be older than every valid value, which leaves that gap only for the oldest record. Closing it would refuse the first format. |
| An event of a closed socket is harmless to the next one with its descriptor | epoll(7), on closing | `EPOLLRDHUP` was remembered, so the new reader spun without yielding: 214,630 reads in 200 ms. Events now carry a generation. |
| `io_submit` with `RWF_NOWAIT` does not wait | `fs/iomap/direct-io.c` does not pass the flag to the block layer | On a stalled loop device with a full queue it waited for the whole stall, 2.0 s. As a raw system call it then blocks Go's garbage collector, and so the process. It is now an ordinary one. |
| The same, for the access time | `ext4_dio_read_iter` calls `file_accessed` regardless | A read of a written segment could wait for the journal on the reactor's thread. Files are opened with `O_NOATIME`. The gain was not measured. |

The ordinary call costs nothing measurable. Random 4 KiB reads through `StartReads`, four alternate runs on five cores of a machine with a load average of 18, in µs of processor time:

| Depth | Raw | Ordinary |
|---|---|---|
| 1 | 32.0, 35.4, 29.5, 35.7 | 31.8, 28.1, 33.2, 29.7 |
| 64 | 4.4, 4.3, 4.5, 4.5 | 4.9, 4.2, 4.8, 4.3 |

A submission that waits still occupies its worker until the reactor's watchdog replaces it, after 40 to 80 ms.

### Right

| Assumption | Source |
|---|---|
| `io_submit` returns the count that it took, or the first request's error; later errors, `EAGAIN` and short reads arrive as events | `fs/aio.c`. Each of them is repeated with `pread`. |
| `io_getevents` takes no event when it returns `EINTR`; a node counts 256 against `aio-max-nr` | `fs/aio.c` |
| A buffer stays valid while the kernel has it | It is on the heap, which Go does not move, and its request is referenced until the event. AIO is used only for reads, and the ring is not read from user space. |
| 4,096 bytes satisfy `O_DIRECT` | `STATX_DIOALIGN` on 4 KiB sectors: 512 for memory, 4,096 for offsets. ext4 with `data=journal` accepts the flag and uses the page cache. |
| `fdatasync` makes a write to an unwritten extent durable, and flushes the device; a directory's `fsync` covers a new file | `ext4_fsync_journal`, `xfs_file_fsync`, and the experiment below |
| A sync error reaches the caller whose write failed | It is reported once for each open file, and commits and checkpoints never sync one file concurrently |
| `flock` ends with the process | No write is asynchronous, so none outlives it |
| An edge-triggered eventfd or timerfd reports every signal without being read | `eventfd_signal_mask`, `timerfd_triggered` |
| A short read drains a stream socket | Except at TCP urgent data or passed descriptors (`net/ipv4/tcp.c`, `net/unix/af_unix.c`). No NBD client or node sends either. |
| A suspension advances `CLOCK_BOOTTIME` and `CLOCK_REALTIME` together | `__timekeeping_inject_sleeptime` |
| NTP cannot break a lease | `adjtimex` limits the tick to 10%, and frequency and slew to 0.05% each. The lease tolerates 11.1%. |
| Keepalive ends an idle connection | Only without unacknowledged data (`net/ipv4/tcp_timer.c`). With it, TCP's retransmission limit does. |
| BBR can be refused | `EPERM` unless it is allowed, or with `CAP_NET_ADMIN` |
| NBD: a flush covers the answered writes of all connections; a structured read never gets a simple reply; the replies to `STARTTLS` | `proto.md` |
| etcd: a nested transaction always passes through Raft; only `MaxRequestBytes` limits it; a leader checks its quorum; a watch continues after a snapshot | `IsTxnReadonly`, `v3_server.go`, `bootstrap.go`, `watchableStore.Restore`. Leases are not used. |
| etcd: the quota of 8 GiB is not reached | If it were, the alarm would persist, and only `quorum rebuild` would clear it. 100 MB of records take 176 MiB. |

The experiment: 1,000 commits to a new store in new directories on a loop device, then a copy of the device without unmounting. On ext4 (default, `data=journal`,
and `fast_commit` with `data=writeback`), XFS and Btrfs, the copy had all 1,000, the marker's inode number and generation were unchanged, and an unsynced file was gone.
Each commit sent the device two or three flushes. A disk that ignores flushes was not modelled.

## Other caveats

| Caveat | Verdict |
|---|---|
| After a rebuild, a deleted name started again at generation 1, so its old client could write to a new volume | Fixed: new volumes start above 1,000,000 |
| Corruption of the last commit looks like a torn write | Detected like a restore, if a peer heard of that commit |
| The time of a failure; one failure at a time; the exception to promise 7 | Kept: they follow from asynchronous replication and three regions, and none is silent |
| Clock rates; the least bandwidth | Kept: a lease needs the first, and a breach of the second is counted |
| `bench` overwrites existing volumes that match its prefix | Fixed: it refuses one whose first sector of data is not a benchmark's |
| A paused virtual machine whose clock stops can serve a stale read | Kept: the guest has no evidence of the pause, and the alternative is a round trip to another region for each read |
| No revocation list; plaintext on loopback without certificates | Kept: replacing the authority revokes, and `init` creates certificates |
| 16 reports for each group | Kept: it bounds the record, and open reports are removed last |
| `attach` on a TCP port is open to local users | Kept, as the user chooses the address; the runbook names the Unix socket |
| Compression makes the size of encrypted traffic depend on several tenants' data | Fixed: each write is compressed by itself (compression.md) |
| A corrupt block among saved lost writes fails that page of the report | Fixed: it also hid every later write and failed the export. That write is now listed with the kind `corrupt`. |
| A lost last block of a volume whose size is no multiple of 4 KiB cannot be overwritten whole | Fixed: a write through the volume's present end needs nothing of that block |

## TestCutOffLeaderStopsAnswering
It had been changed to retry a forwarded call on any `unavailable` for a minute, which would have hidden an unreliable forward. It now waits only for the
leader's own probe, on the leader, and the forwarded call gets one attempt.

Its one failure was reproduced three times in three by ending the shell while the controller was paused: the process group became orphaned, and the stopped
process died of SIGHUP. A stopped process in a session of its own survives, and `epochvol local` starts every process that way. The test does now too.

## Packages and kernel clients
Run in a Debian 12 guest with Linux 6.1, under QEMU's software emulation.

| Check | Result |
|---|---|
| Install, `systemd-analyze verify`, six units with TLS, reinstall | As documented; the reinstall restarted nothing |
| Purge; the tarball | Left links to the enabled units; had no `/etc/epochvol`. Both are fixed. |
| cgroup v2: `MemoryMax=1G` on a unit; 1536M on its slice | Go's limit is 512 MiB; 1 GiB |
| `nbd-client` and ext4, through a node's restart and a pause of 40 s | No error, and the files match |
| The same through a lossy failover | I/O hangs until `nbd-client -d`, which the runbook now says. The old name is refused, and `e2fsck` passes. |
| A guest whose root disk is the runbook's `-drive`, through an owner's kill and a switchover | No I/O error; 60 files match; `fstrim` works |
