# A stale marker caused a format over user data

**Found by** an independent test of the clients, and for `mkfs` by a review of the design.

**How it showed.** The host lost power in the first `add --key-file`. `crypttab` opened the volume, and a user filled it. The next `add --key-file` replaced the master key.

**Cause.** The format was usable while its marker existed, and a marker skipped the check for data.

**Fix.** Every format passes one check: each allocated block is zero or belongs to the interrupted format. The last write of a LUKS header makes it usable and erases the marker.
An interrupted format is now also repeated after a resize and in a clone. [The design](../host-destructive-steps.md#repeating-a-format).

**Cost.** A mount in Kubernetes makes about 10 more calls of `has-data` at 1 GiB, and 20 at 1 TiB. Repeating a `mkfs` runs it twice, once on a sparse temporary file.
A volume whose allocated blocks are all zero now counts as blank, and is read to prove that. An encryption that an earlier release left incomplete is not repeated.

**Tests.** `TestFilesystemThatWasUsedWithItsMarkerIsKept`, `TestOnlyBlankDeviceIsFormatted`, `TestLUKSHeaderIsReplacedOnlyWhileUnusableAndAlone` and `TestEncryptedDeviceStoresNoPlaintext`.

## Two regressions of this fix

A later independent test of the clients found both. Neither lost data.

| How it showed | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| A volume with another program's LUKS1 header no longer opened: its range "extends past sizeBytes" | The check for a blank plaintext assumed a header of 16 MiB. With a larger header it would have examined the wrong blocks | It uses the offset that `cryptsetup status` reports. The difference of the two sizes would be wrong during a resize | One more program at each open | `TestEncryptedDeviceStoresNoPlaintext` |
| The interrupted `mkfs` of a volume of 16 TiB or more was never repeated | The sparse sample exceeded the largest file of ext4 | The sample is then a file in memory | For a few seconds, 246 MiB for ext4 at 17 TiB, 992 MiB at 64 TiB, and 2 GiB for XFS | `TestSampleOfFormatHasSizeOfLargestVolume` |
