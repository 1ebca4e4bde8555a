# An absent old owner counted as a snapshot's remote copy after a forced promotion

**Found by** an independent test of the operator's tools, by reading. Only a package test shows it.

**Cause.** `isRemoteCopyProven` assumed that an old owner keeps the log through the fork. A forced fork can be below its horizon, and it then discards its copy. A snapshot could thus become ready while only one region had its data.

**Fix.** A promotion that voids a guarantee ends that assumption, for its own report and the earlier ones. An absent old owner that is being drained still counts, since its disk is unchanged.

**Cost.** After such a promotion, `snapshot create` waits until another region has the volume.

**Test.** `TestAbsentOldOwnerProvesNoCopyAfterForcedPromotion` failed without the fix.
