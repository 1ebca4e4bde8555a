# A clone missed a failover during the lookup of its source

**Found by** an independent review of clones, and then shown on a local cluster.

**Symptom.** `volume create --from` reached no controller while its source failed over with a possible loss. It then cloned the new generation and exited 0, although the manual says that it fails.

**Cause.** The generations that the request carries come from the first listing that succeeds, which can be 30 s after the command began.

**Fix.** If the listed source has ever had such a failover, the client also lists its reports. It refuses if one is younger than the command. `ListFailoversResponse.list_time` gives the age on the controller's clock, so the client's wall clock does not matter.

The first version took the end of the fetch for the failover's time, and missed one that committed just after the command began. A record cannot hold the time of its own commit, and a second commit for each group would delay a region's failover. The controller therefore lists an upper bound, `committed_before_time`: when it saw the present epoch begin, or else its own start, or when the volume was writable again if that is earlier. A report without that last time can thus refuse a command that overlaps an election, which is then repeated.
A difference between the clocks of two successive active controllers shifts the age by as much.

**Cost.** One more call for each volume of a source that has such a report.

**Test.** `TestCloneNoticesFailoverDuringItsLookup` and `TestReportBoundsTheTimeOfItsCommit`.
