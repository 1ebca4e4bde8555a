# A raw clone of an earlier encrypted claim gave its pod the ciphertext

**Found by** the review of [an earlier fix](repeated-create-volume-accepts-other-encryption.md).

**How it showed.** CreateVolume accepted a raw block clone in a class without encryption, if 77829a80 or the command line had created its source.

**Cause.** The check read only the class's parameters, which such a volume lacks.

**Fix.** For such a source, the driver reads the attributes of a claim's PersistentVolume, or the header of a snapshot. Every release has written a key slot area of 2 MiB, which tells its header from a pod's own with cryptsetup's default.

| Rejected option | Reason |
|---|---|
| Read the claim's header too | Its node holds it exclusively |
| Take a temporary snapshot for that | A crash would leave it, and it would block the source's deletion |
| Check the header on the node | A pod could write such a header, and would then never start again |
| Check the clone, and delete it | Each retry of the provisioner would create and delete one |

**Cost.** Such a call lists the PersistentVolumes or reads 16 KiB, and then needs the snapshot's owner.

**Test.** `TestCSIRefusesRawCloneOfUnrecordedEncryption`.
