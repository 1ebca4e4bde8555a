# A failover promoted the witness although the standby had returned

**Found by** `TestResizeSurvivesAStandbyOutageAndAFailover`, which failed in two full runs.

**Symptom.** The standby's region restarted as the home region failed. The standby was up and lacked two writes, but the volume failed over to the witness's region. No data was lost.

**Cause.** Beside a complete witness, a standby is suspended after 3 s of downtime. It gets its role back only from a serving owner. `rankRemoteCopy` preferred only a counted standby, so the witness won with its higher end. The test's outage lasts about 3 s, so its result depended on whether the suspension was proposed in time. With logged ranks, two of four runs promoted the witness: one with a standby in `REMOVING`, and one in `RETIRED`.

**Wrong guesses.** The pipelined backfill and the offers of an unregistered owner had just been added, and both were withdrawn. Neither takes part. One node also seemed never to register: it served, but the controller logged no registration.

**Fix.** The rank applies to the counted or the suspended standby. A suspended one was already a candidate, so the fork and the fetch are unchanged. Both cases of `TestFailoverPrefersSuspendedStandbyThatHasReturned` fail without the fix.
