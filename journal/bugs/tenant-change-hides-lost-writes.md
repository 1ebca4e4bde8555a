# A change of tenant made a client's list of lost writes look complete

**Found by** an independent test of the clients.

**Symptom.** A tenant's `attach` acknowledged 8 writes, the volume got another tenant, and a failover lost all 8. It printed `"is_complete":true,"lost_writes":[]`.
The same happened if the failover came first, while the client reached no controller.

**Cause.** A tenant cannot distinguish another tenant's volume from a deleted one. The device assumed a deletion, and discarded its records as if nothing could be lost.
It did the same if the name belonged to a new volume.

**Fix.** In both cases the list of a device that has written is incomplete. Confirmed writes count too, because an unseen forced promotion can lose them.
`attach`, a host and its restored journals all use this device. The former tenant still cannot list the writes, since it must not see the volume's forks.

**Cost.** A real deletion also gives `is_complete: false` and its notice.

**Test.** `TestListOfAWriterIsIncompleteOnceItsVolumeIsNotFound` fails without the fix.

**Independent test.** It confirmed the fix for `attach` and a host, with a changed tenant, a deletion and a reused name. After a deletion, the `failover show` that the notice suggests answers `not_found`.
