# A stopping node exited before its handovers

- **Found by:** an independent test of the core, and a SIGTERM during a failback on real processes.
- **How it showed:** the mirror's disk stalled for 3 s just before the owner's SIGTERM. The owner exited, and its volumes waited for a takeover. In the second case the region's only other node was declared `disk_slow` as it took over, and the stopping node exited with 585 of its 1,001 volumes.
- **Cause:** one poll in which no mirror was ready permitted the exit, even during a handover. And a stopping node counted as an alternative to a slow one, although it only looks fast because it is giving its load away.
- **Fix:** the node serves on while a group is in a recovery, while its mirror is unresponsive or stalled, and for a few seconds after either. A stopping node is no alternative, like a draining one.
- **Result on real processes:** the longest pause beside a stall of 3 s fell from 5.8 to 2.4 s. The node with about 1,000 volumes handed all of them over in 25 s.
- **Failed attempt:** waiting for a hung disk through the whole 60 s. In a region of two nodes, the hung node's own volumes had released their stopping mirror, and only the region's failover could serve them. The wait now ends after 10 s.
- **Cost:** in that double fault, those volumes wait 10 s longer. A mirror that is already slow in a region of three or more nodes still gets no handover.
- **Tests:** `TestStoppingOwnerOutlastsAStallOfItsMirrorsDisk`, `TestOnlyPeerOfAStoppingNodeIsNotSlow`.
