# A host abandoned its list of lost writes

**Found by** an independent test of the clients.

**Symptom.** A host saw a lossy failover, and then reached no controller for 35 s. The report never got its 20 lost writes.

**Cause.** The upload ended at the client's retry timeout of 30 s, and nothing could start it again.

**Fix.** The device keeps the lists that it could not upload, and the next `WaitUntilLossReported` repeats them. A host calls that until the quorum is available.
Retrying inside the upload would have kept `attach` from exiting and printing its list. The list is still only in the host's memory.

**Test.** `TestFailedUploadIsRepeatedByTheNextWait` fails without the fix. In one run of the original script, the report listed 20 of 20 writes.
