# In a rolling upgrade, a mirror kept a copy that writes needed

**Found by** an independent test of upgrades.

**How it showed.** Both nodes of a region were 74% full, and one was upgraded. Its volume got `ENOSPC` at 91%, although 37 points of the node were the mirror's copy of a protected volume. Either release alone dropped that copy.

**Cause.** An eviction requires the owner's word that it awaits no block for a repair. An owner of 77829a80 never sends that field.

**Fix.** The field now has explicit presence. If it is absent, the copy may go while the record names a complete, compared standby and the node hears that. A repair can then use the standby.

**Cost.** Until the owner is upgraded, a block that is corrupt on both it and the standby can lose its last good copy on a full node, as in 77829a80.

**Test.** `TestMirrorCopyOfAnEarlierReleaseIsEvictedOnlyBesideAHeardStandby` fails without the fix. On real processes with both releases, all 36 MiB were overwritten.
