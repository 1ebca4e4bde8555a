# A filesystem did not grow behind a read-only mount

**Found by** an independent test of the Kubernetes driver.

**How it showed.** A reader had mounted the claim before the writer of the same node. Each expansion failed with `resize2fs: Read-only file system`, and a larger clone kept its size.

**Cause.** `resize2fs` uses the device's first mount. The growth at a mount ran only for the very first.

**Fix.** The plugin sends `EXT4_IOC_RESIZE_FS` to the writable mount, and grows at the first writable one.

**Cost.** None.

**Test.** `TestCSIGrowsBesideReaderAndUnmountsAtReboot`.
