# A volume with data only in its last sectors was encrypted

**Found by** an independent test of the fixes of hosts. No release had it.

**How it showed.** `--key-file` accepted a volume of 64 MiB and 512 bytes whose last sector had data. The format did not overwrite that sector.

**Cause.** The device omits an incomplete last block, and the check for data covered only the device.

**Fix.** An encryption first asks the host whether the volume has an allocated block beyond the device.

**Cost.** One more call of `has-data` for each writable open. The device cannot read that block, so it counts as data even if it holds written zeros.

**Test.** `TestEncryptedDeviceStoresNoPlaintext`.
