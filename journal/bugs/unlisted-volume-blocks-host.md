# An unlisted volume blocked the other volumes of its host

**Found by** an independent test of the quorum's fixes.

**Symptom.** A forced rebuild omitted one of a host's two volumes. After a restart, the host attached neither.

**Cause.** An earlier fix made the lookup of such a name `unavailable` instead of `not_found`. A client lists its volumes in one request, for attaching and for following failovers, so that name failed all of them.

**Fix.** With `omits_unknown_names`, `ListVolumes` returns the volumes that exist, and names those that may. Only the latter are retried, and none counts as deleted. `UpdateAttachments`, the other shared request, already has a result for each volume.

**Tests.** `TestUnlistedVolumeDoesNotFailOtherLookups` and `TestUnlistedVolumeDoesNotHideFailoversOfOtherDevices` failed without the fix, and the script that showed the bug passes. `TestVolumeOfAnUnlistedGroupIsNotReportedAsAbsent` covers the controller's answer.
