# A renewed certificate was unreadable for the package's units

**Found by** an independent test of the operator's tools under systemd.

**Symptom.** Root renewed every certificate, and copied the directories with `cp -a`, as the manual said. Each process logged a warning and kept its old certificate, and a restarted node exited in a loop.
After a rotation of the CA, the revoked administrator was still accepted. A data directory that root had copied stopped its node too, although `setup` had exited 0.

**Cause.** Only `setup` gave files to the user `epochvol`, and the manual's renewal omitted it. It covered only the top level of a data directory. `certificate renew` replaced each file with one of root.

**Fix.** A file that root replaces keeps its owner, and `setup` covers the whole data directory. The manual's renewal and rotation now end with `setup` on each host, since a copy is made outside the product.

A process cannot repair files that it may not read, and must not stop for a copy in progress. It used to say so only in its log, and only after a handshake had made it read them.
Each heartbeat and each poll of a controller now starts a reload, without waiting for the disk, and carries the last error. `status` prints that, and `epochvol_certificate_reload_failed` raises an alert.
The log has each error once, instead of every second. A client, such as `attachment serve`, has no heartbeat, and reports the error only in its log. That is still open, and `TestHostReportsUnusableCertificateFiles` is an expected failure.

**Cost.** `setup` visits each file of a store once. Each node and controller reads three small files and verifies one signature a second.

**Test.** `TestSetupStartsNodeOnEachOfEightDisks` renews a certificate, and repeats `setup` after a change of owners. `TestStatusNamesProcessesWithUnusableCertificateFiles` covers a node, the active controller and the others.
