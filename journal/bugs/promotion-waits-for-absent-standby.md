# A promotion waited for a standby that had been absent for many seconds

**Found by** an independent test of client histories, which read it in the code. `TestProvenTakeoverIsTimely` shows it.

**How it showed.** The standby's node or region failed, and the owner's node 6 s later. The volume stayed blocked although its mirror was complete and its witness was up.

**Cause.** A recovery must seal every counted remote follower, and only a running owner can stop counting one. Each policy had its own time for that: 3 s beside a complete witness, but `node_timeout` or the region's failure beside a complete mirror.

**Fix.** One rule, in `isBlockingPromotion`: a standby that is silent for 3 s, or in a failed region, is suspended if any other copy could take over.

**What no rule can remove.** If the owner fails within those seconds, the reachable replicas cannot tell that from an owner that is cut off together with its standby, and serves on its lease. The [dead witness](failover-waits-for-witness.md) is the same case.

**Cost.** A standby's restart of over 3 s changes each of its groups' records three times. If the quorum fails during that time, the witness alone grants leases until the quorum returns.

**Test.** `TestProvenTakeoverIsTimely` crashes the owner after each of eight outages, with one or two local and remote copies, at home and away. It requires the promised time wherever a reachable node has a full copy, and the same generation everywhere.
