# `setup` changed the owner of another program's files

**Found by** a review of what an operator's typing errors can do.

**Cause.** `setup` gives everything below `data_directory` to the service user, since a copied directory can have files of root.

**Fix.** It first refuses a directory with any entry that neither the process nor the filesystem creates. Names alone do not suffice: any etcd has a directory `member`, and `store` is a common name. So those two need a file of epochvol beside or inside them.

Changing only the owner of known files was the other option. The node would then still have written into the other program's directory.

**Test.** `TestDataDirectoryWithForeignContentIsRefused`, and `TestSetupStartsNodeOnEachOfEightDisks` in a guest.
