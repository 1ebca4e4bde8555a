# A node rewrote another cluster's store before it refused it

**Found by** an independent test of administration.

**Symptom.** The node refused the directory, but had changed its superblock and a segment. With a newer format, the store's own release could no longer have opened it.

**Cause.** The identity is metadata in the store, and opening a store upgraded it and wrote a checkpoint.

**Fix.** A start first reads the checkpoint and the log, and passes the metadata to `Options.CheckMetadata`. It writes only after that check. There is no cost.

**Test.** `TestRefusedMetadataLeavesTheFilesUnchanged`.
