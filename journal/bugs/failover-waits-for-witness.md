# A `protected` volume did not fail over while its idle witness was down

**Found by** a review of the journal, and reproduced by an independent test of client histories.

**How it showed.** The witness was killed, and the home region 1 s later. Nothing failed over within 125 s.

**Why the failover must wait.** The standby and the quorum see the same in these two histories:

1. The witness dies, and then the home region.
2. The home region and the witness's node are cut off from all others, and not from each other. The owner serves on the witness's lease, and the witness confirms its synchronous flushes.

The first needs a failover. In the second, a failover gives two writers and loses flushes. A witness that needed the quorum's permission to grant or confirm would separate them. But writes would then stop whenever the standby and the quorum are both unreachable, and each stall of the standby would wait for a quorum's commit. That design was not built.

**Fixed part.** A volume is `degraded` while the controller could not seal one of its remote followers. That takes up to 3 s to show. `TestVolumeWithUnreachableWitnessIsDegraded` fails without it.

**Open part.** `TestRegionFailsOverWhileIdleWitnessIsDown` is expected to fail. The operator starts the witness, or uses `volume promote --force` if [another node can grant a lease](forced-promotion-advised-without-a-lease.md).
