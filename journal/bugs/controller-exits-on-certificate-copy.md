# A controller exited during an incomplete copy of its certificates

**Found by** an independent test of the guards.

**Symptom.** The new bundle of CAs had arrived and the certificate had not. The controller exited.

**Cause.** etcd read the files itself, and was restarted whenever the bundle changed.

**Fix.** The connections of etcd use `security.Credentials`, like every other. The restart is gone. Only a starting learner still reads the files, and it retries.

**Cost.** The quorum's open connections outlast the removal of a CA, as all others do.

**Test.** `TestQuorumWorksDuringAnIncompleteCopyOfCertificates`.
