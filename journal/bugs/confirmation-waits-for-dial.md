# A shared attachment's confirmation waited for a connection that it did not need

**Found by** an independent test of the fix for [refused connections](refused-connections-stall-shared-attachment.md).

**How it showed.** A firewall dropped the SYNs to a node. After a new writer, a write through a shared attachment took 7.2 s. Before that fix it did not finish within two minutes.

**Cause.** The proxy confirmed on its own connection only after the separate connection had failed. The trial connection was suspected, but takes no part.

**Fix** (`ConfirmWrites`). The proxy always confirms on both, and the node ignores the later copy. The write takes under 0.01 s. Each figure is from one run on a local cluster.

**Test.** `TestSharedAttachmentConfirmsWritesWhileOwnerIgnoresConnections` times out without the fix.
