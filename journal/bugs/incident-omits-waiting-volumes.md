# An incident omitted the volumes that waited for their node

- **Found by:** [a run on 12 machines](../fleet-burst.md), whose longest outage of 25.8 s matched no incident.
- **How it showed:** a node was down for 20 s. Its incident said that the last volume was writable after 4.7 s, and that none was waiting. That was true of 70 groups. Another 57 had no complete mirror, and were served only after the restart.
- **Wrong guess:** that the region's failover had been slow. The generators' logs show most volumes writable in the 11th second after that fault, and the long outages a minute later, also for volumes of the surviving region.
- **Cause:** an incident was the sum of its failover reports. A restart has no report, a pause not even a new epoch, and the waiting volumes were counted only until the return.
- **Fix:** at the return of a node that was seen down, each group that it still owns gets an entry, which gets its time once the owner serves.
- **Rejected:** entries from the beginning of the failure, which would double the quorum's writes in a region's failover. Counting them in `writable_volume_count`, which scripts compare with `moved_volume_count`.
- **Remainder:** a controller that takes over after the return has not seen the node down, and adds no entry. A rebuild of the quorum loses these entries. That is a known issue, and `TestIncidentIncludesVolumeThatResumedDuringAnElection` is an expected failure.
- **Test:** `TestIncidentIncludesVolumeThatWaitedForItsNode`.
