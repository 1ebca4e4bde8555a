# A clone missed a failover during the lookup of its source

**Found by** an independent review of clones, and then shown on a local cluster.

**Symptom.** `volume create --from` reached no controller while its source failed over with a possible loss. It then cloned the new generation and exited 0, although the manual says that it fails.

**Cause.** The generations that the request carries come from the first listing that succeeds, which can be 30 s after the command began.

**Fix.** If the listed source has ever had such a failover, the client also lists its reports. It refuses if one is younger than the command. `ListFailoversResponse.list_time` gives the age on the controller's clock, so the client's wall clock does not matter.

A report has the time at which the fetch ended, and none for the commit. A failover that was between those two steps when the command began therefore counts as earlier than the command.
A difference between the clocks of two successive active controllers shifts the age by as much.

**Cost.** One more call for each volume of a source that has such a report.

**Test.** `TestCloneNoticesFailoverDuringItsLookup`.
