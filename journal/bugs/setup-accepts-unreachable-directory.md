# `setup` accepted a data directory that the node could not enter

**Found by** a test in a guest, which was an expected failure.

**How it showed.** With a mount point of mode 0700, `setup` succeeded, and the node could not use its directory.

**Cause.** `setup` changed the owner of the data directory, but checked none of its parents, and created the missing ones under the caller's umask.

**Fix.** Before any change, it tests the deepest existing parent as the user `epochvol`. The parents that it creates get mode 0755.

**Test.** `TestSetupSucceedsOnlyIfServiceUserCanWriteDataDirectory`.

**Cost.** One `test` process for each parent directory, at `setup` only.
