# A renewed certificate was unreadable for the package's units

**Found by** an independent test of the operator's tools under systemd.

**Symptom.** Root renewed every certificate, and copied the directories with `cp -a`, as the manual said. Each process logged a warning and kept its old certificate, and a restarted node exited in a loop.
After a rotation of the CA, the revoked administrator was still accepted. A data directory that root had copied stopped its node too, although `setup` had exited 0.

**Cause.** Only `setup` gave files to the user `epochvol`, and the manual's renewal omitted it. It covered only the top level of a data directory. `certificate renew` replaced each file with one of root.

**Fix.** A file that root replaces keeps its owner, and `setup` covers the whole data directory. The manual's renewal and rotation now end with `setup` on each host, since a copy is made outside the product.

**Remainder.** A process that cannot read its new certificate still says so only in its log.

**Cost.** `setup` visits each file of a store once.

**Test.** `TestSetupStartsNodeOnEachOfEightDisks` renews a certificate, and repeats `setup` after a change of owners.
