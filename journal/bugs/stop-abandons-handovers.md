# A stopping node exited before its handovers

- **Found by:** an independent test of the core, and a SIGTERM during a failback on real processes.
- **How it showed:** the mirror's disk stalled for 3 s just before the owner's SIGTERM. The owner exited, and its volumes waited for a takeover. In the second case the region's only other node was declared `disk_slow` as it took over, and the stopping node exited with 585 of its 1,001 volumes.
- **Cause:** one poll in which no mirror was ready permitted the exit, even during a handover. And a stopping node counted as an alternative to a slow one, although it only looks fast because it is giving its load away.
- **Fix:** the node serves on while a group is in a recovery, while its mirror is unresponsive or stalled, and for a few seconds after either. A stopping node is no alternative, like a draining one.
- **Cost:** beside a disk that stays hung, a stop takes its whole 60 s, during which the node serves. A mirror that is already slow in a region of three or more nodes still gets no handover.
- **Tests:** `TestStoppingOwnerOutlastsAStallOfItsMirrorsDisk`, `TestOnlyPeerOfAStoppingNodeIsNotSlow`.
