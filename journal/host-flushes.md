# Flushes that the host answers

## The problem

A commit is a write and then a flush. In asynchronous mode the owner answers the flush at once, since an acknowledged write is already durable. The flush still costs a round trip between host and owner: one of a commit's three, and a fifth of the database mix's requests. On the fleet, a round trip between busy machines takes 3 to 6 ms.

The obstacle is `volume update --mode sync`. Once it returns, every flush must cover all acknowledged writes **of the group**, on open connections too. A host that answers flushes may be paused or cut off at that moment.

## The options

| Option | Result |
|---|---|
| Advertise no flush for an asynchronous volume | The first prototype, which showed the gain. NBD fixes its flags in the handshake, so after a switch the client would send no flush, and promise 5 would break silently |
| A flag in each write's reply says whether it needs a flush | Correct for the host's own writes. A flush also covers the group's other volumes, of which an idle host hears nothing |
| The switch waits for the host, or for a lease of the host to expire | A stopped host would block the switch. A lease would make promise 5 depend on the host's clock |
| Revoke by closing the connection, and take the next handshake as the acknowledgement | A handshake can arrive after the host has given up on it and has got a permission from an earlier owner. It also resends every write in flight |
| **A revocation in the connection, and confirmed writes until it is acknowledged** | Chosen |

## The protocol

If other regions hold every acknowledged write of a group, a flush that does nothing is a correct synchronous flush. The owner keeps that true for as long as a host may still have the permission.

1. The owner grants the permission on the connection of an exclusive attachment, while the volume is asynchronous. It ends with the connection.
2. The switch marks the volume's record with `has_unconfirmed_host_flushes`, and names the holder in `flush_holder_id`.
3. An owner that sees the marks sends a numbered revocation. Until the holder acknowledges that number or is fenced, it answers the group's writes only once other regions hold them. That is the test of a synchronous flush, so it includes the wait for a lost remote copy.
4. The owner reports when the earlier writes are confirmed, and when the holder has acknowledged. The controller clears each mark. The switch waits only for the first.

| Case | What happens |
|---|---|
| A new owner | It reads the marks. Without them it would have to distrust every attached synchronous volume, and one stopped host would slow its group after each takeover |
| A reconnection | The first message on each connection is a grant or a revocation. A device declines the old permission before it dials a replacement |
| Mixed modes; a volume that joins the group | The wait applies to the group's log. Hosts of its asynchronous volumes keep their permission |
| A host of 0.5.0 | Its handshake lacks the option, which counts as the acknowledgement |
| A node or controller of 0.5.0 | The node refuses the option. A grant needs `permits_host_flushes`, which an exclusive attachment sets only in format 5. The switch reads the same record, so no stale view of the format can skip the marks |
| A host that was fenced just before the switch | It may not know. The switch waits for the earlier writes of every volume that has ever had the permission |
| A lossy failover | A client answers a flush only within 500 ms after it **sent** an acknowledged write. A failover follows the lease's end by at least 750 ms, with true clocks |

The 500 ms decide no durability. They keep a cut-off host from reporting success for writes that are already lost, so `check` keeps its rule that an old generation acknowledges no flush. The simulation's hosts have no such limit, and it checks their flush after every acknowledgement and every change of the record.

A volume that has never been attached exclusively switches as before, without a wait for its earlier writes. Each of its flushes reaches the owner and waits there. That keeps the switch working for an owner that hears no controller.

## Wrong guesses

- The period first began with the write's reply. A paused host reads a reply from its socket long after a failover, so it must begin with the request.
- A completion that submits the next flush would have recursed for the whole 500 ms. A write now permits 64 answers.
- Mode switches inside the simulation's random takeovers reached an unrevoked host in only 17 of 3,000 seeds. An eighth of the seeds now have a host whose mode keeps changing. That helped only once a paused host also stopped reconnecting, since a reconnection returns the permission.

## The gain

0.5.0 and this change alone ran alternately, three times each. Each cell has the median and the range.

`epochvol bench` on an otherwise idle 32-core virtual machine, with six nodes on tmpfs, no TLS, the local cluster's default round trips between regions, and nearly empty stores. The generator reaches the owners over loopback, where a round trip is cheapest. The runs lasted 3 to 6 s.

| Load | Figure | 0.5.0 | With this change |
|---|---|---|---|
| One volume, commits at depth 1 | Commit p50, ms | 0.371 (0.369 to 0.379) | 0.321 (0.317 to 0.327) |
| | Commits/s | 2,466 (2,344 to 2,504) | 2,860 (2,790 to 2,877) |
| The mix on 4,000 volumes, closed loop | Commit p50, ms | 60 (59 to 61) | 44 (39 to 47) |
| | Blocks/s | 201,000 (164,000 to 218,000) | 223,000 (210,000 to 248,000) |
| | Server CPU for a block, µs | 81 (75 to 98) | 73 (70 to 79) |
| The mix at 100,000 blocks/s | Commit p50, ms | 2.0 (2.0 to 46) | 2.0 (1.9 to 2.2) |
| | Commit p99, ms | 7.9 (7.6 to 4,162) | 7.6 (7.3 to 9.5) |

The gains in latency at depth 1 and at saturation exceed the ranges. Those in throughput and CPU time overlap them, and **at 100,000 blocks/s there is none**: the flush took only 0.2 ms there. Attaching and releasing 4,000 volumes adds about 2 s to a run.

`scripts/measure-commit-latency` puts a delay between `attach` and the cluster. The mean time of a 4 KiB write and its flush through fio's NBD engine, in ms, on four cores of a busy machine with the stores on ext4, for 2 s each:

| Added round trip | 0.5.0 | With this change |
|---|---|---|
| None | 2.5 (2.3 to 2.6) | 1.8 (1.5 to 1.9) |
| 1 ms | 4.8 (4.4 to 5.3) | 3.0 (2.8 to 3.3) |
| 5 ms | 13.1 (12.9 to 14.0) | 7.2 (7.0 to 7.4) |

The first measurement with pgbench showed no gain at all. That machine's loop devices were in `write through` mode, so ext4 sent no flush to either release. The script now refuses such a device.

## Rejected ways to shorten a commit

Prototypes on 0.5.0 measured these, on eight cores of a shared virtual machine with the database mix. Latencies are commit p50 / p99.

| Idea | Gain | Why it is not built |
|---|---|---|
| Reply once two memories have the write, and commit every 20 ms | On ext4, 2.0 / 6.3 ms became 0.74 / 2.6. With syncs of 1 ms, 5.0 / 10.7 became 0.72 / 3.7. One volume carried 40% more. Disk bytes fell by 11%, and CPU time rose by 1% ± 2 | It breaks promise 8. Killing the owner and its mirror together lost acknowledged writes silently |
| An own TLS record layer with vector AES | At most 14% of the CPU time, calculated from a profile: AES takes 9.7%, and copies and `crypto/tls` 7%. Go seals 2.5 to 3.3 GB/s, and OpenSSL 10.0 to 10.7 | It is cryptographic code of our own |
| Compress once, and keep blocks compressed on disk | An upper bound, from writing 42% fewer bytes at no cost: CPU time −19% ± 3, network −35%, disk −40%. The codec takes back 4 to 10%. The calculated net gain is 3% of the CPU time for MariaDB, 27% for pgbench, and none under LUKS | Blocks would need lengths and size classes throughout the store. An overwrite can grow, so space must still be counted uncompressed, and none is gained |

## An independent test

A model that did not write the protocol tested it on real processes, on three shared cores. Twelve groups each had an attached volume and a direct writer of a second volume. Their hosts were running, idle, paused, resumed, killed, released, taken over, switched repeatedly, or of 0.5.0, and `attachment serve` was running, stopped or restarted. All switched to `sync` at once, and the home region was then cut off and killed.

| Run | Result |
|---|---|
| Eight runs: no other fault; hosts that resume in the partition; and during the switch a killed node, a paused node, a restart of both nodes, a restart of all controllers, a drain, or an emptied standby | Every write that a synchronous flush covered survived. So did every acknowledged write beside a host that had not acknowledged the switch |
| The same without the switch | 12 of 24 volumes lost such writes, so the test can fail |
| `bench` and `check`, with nodes that never revoke the permission | `synchronous_durability` was violated, so the checker sees the flushes that the generator answers |

The wait for a paused host also outlasted a switchover and a rebuild of the quorum. Neither `status` nor `volume show` names that wait as the cause of the slow writes. The generator had [three faults](bugs/bench-fences-a-volume-that-it-refuses.md).
