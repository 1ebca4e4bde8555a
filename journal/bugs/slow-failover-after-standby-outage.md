# A failover took over two minutes after an outage of the standby

**Found by** the simulation ([relay](../relay.md)), and shown on real processes by an independent test of the core under load.

**How it showed.** A client wrote 300 MiB while the standby's node was down. The home region was lost as that node returned, and the fetch at 2 MB/s needed about 160 s. Also, a region that returned without the old owner had no standby for `rebuild_delay`, so a second failover did not happen.

**Cause.** For up to `rebuild_delay`, only the witness received the log, and all of it had to cross a link between regions before a promotion. The candidate was chosen by sequences, not by bytes.

**Fix, in part.**
- After `node_timeout`, another node of the standby's region becomes an interim standby, and receives the log beside the witness (`coordinator/interim_standby.go`). It copies no older block until `rebuild_delay`, so a reboot still costs only the changes. A failover fetches most of the outage's writes within the region. Groups whose load would leave under 30 MB for the node keep waiting as before.
- If another node of that region has a retired copy, such as the former mirror, it becomes the standby after `node_timeout`.

**Cost.** The log crosses two links during the outage. An old owner that returns after its former mirror has replaced it needs a full copy within the region.

**What remains.** If the volume's older data is large too, the fetch is still unbounded if the standby's whole region was away, if that region has no other node with room, if the standby is slow instead of down, or if the writes before `node_timeout` far exceed the link. The volume is `degraded` meanwhile.

With the standby's region away, its survivors hold the old blocks and the witness's region holds the new ones. Both parts can exceed two minutes of the link between them, and a promotion needs both on one node. Only two designs avoid that, and neither was built: stopping the writers during a follower's outage, which breaks another promise, and serving during the fetch.

**Tests.** `test/simulation/interim_standby_test.go`. `TestRecoveryIsBoundedAfterOverwritesWithoutTheStandby` is expected to fail.

**An attempt that was undone.** A region's failover promoted the witness if that held 5 MB more than twice the data of the other remote replicas. The case above then took 11 s. But it helped only a volume that was mostly written during the outage, and an independent test found it worse than the bug: a witness without room was promoted, filled to 97%, and gave `ENOSPC` to unrelated volumes. With compressible data it also chose the slower side. Without it, the case above exceeds two minutes again.

**A second attempt, not committed.** The copy in the witness's region started as soon as the standby was not current and the estimated fetch exceeded 60 s, instead of after `rebuild_delay`. The case above then took 11 s in one run, since its volume has only 4 KiB of older data. But `TestRecoveryIsBoundedAfterAnOutageOfTheStandbysRegion` still failed, and `TestStandbyThatReturnsBehindALargeBacklogCatchesUpFromTheWitness` failed too. Without a measured rate, 30 MB for a pair of nodes reach that estimate. Each reboot of a busy standby would thus start full copies of all its volumes between regions, and those help only if they end before the outage does.

**The third attempt was kept** (`coordinator/alternative_candidate.go`). It chooses nothing in advance. Once the standby's fetch has lasted 30 s, the nodes measure their replicas. If the witness has more bytes, it fetches too, in the link's other direction, and the first complete replica takes over.

- Compressible data cannot mislead it, because the standby's fetch continues.
- The witness refuses a fetch that would take it beyond 88%.
- It fetches from no uncompared copy.

The failover thus takes about 40 s plus the shorter of the two transfers. The case above took 42 s in one run on real processes. `TestRecoveryIsBoundedAfterAnOutageOfTheStandbysRegion` passes now. A witness that had fetched a whole copy counted as uncompared whenever the lost region had a mirror, although that mirror had supplied nothing. That is fixed too.

Its cost is the loser's transfer, and up to 10 s if the standby finishes during the witness's turn. A promoted witness sends its log, and the standby's catch-up, in the slow direction.

**Two regressions** of the interim standby have their own entries: [the relay](interim-standby-blocks-relay.md) and [a blocked failover](dead-interim-standby-blocks-failover.md).
