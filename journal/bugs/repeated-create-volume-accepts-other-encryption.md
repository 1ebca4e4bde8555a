# A repeated CreateVolume accepted another encryption

**Found by** a review of the driver against the CSI specification. An independent test of the driver added the lead of the raw clone.

**How it showed.** After a StorageClass was replaced, the repeated call for a pending claim returned the existing volume with the new attributes, so a claim of an encrypted class could store plaintext. A raw block clone of an encrypted claim in an unencrypted class gave its pod the ciphertext.

**Cause.** The cluster stored neither `encryption` nor `forcePodDeletion`, and an omitted parameter matched every value.

**Fix.** The volume's record keeps the class's parameters as text, in the transaction that creates it. A repeated call needs the same text, and a clone of an encrypted source needs an encrypted class.
Rejected: a suffix of the volume's name, since two concurrent calls would create two volumes; a digest, which cannot tell whether a source is encrypted; and refusing a LUKS header on the node, since a pod may keep its own LUKS in a raw volume.

**Cost.** About 80 bytes in each volume's record. A volume that an earlier driver or controller has created has no parameters, and is compared as before.

**Test.** `TestCSIRefusesOtherParametersAndSharedSnapshot`.
