# Idle connections took the store's descriptors

**Found by** an independent test of the core.

**Symptom.** With a limit of 1,024 open files and 760 idle NBD connections, the owner exited after 110 MiB of writes: "create segment: too many open files".

**Cause.** Connections may take 7/8 of the limit, while the store kept up to 16,384 files open whatever the limit.

**Fix.** One function divides the limit: 7/8 for connections, 1/16 for the store's cache of descriptors, and the remainder for peers and controllers.

**Not built.** Evicting and retrying at `EMFILE` would cover only segments, and would race with `accept` for the freed descriptor.

**Cost.** Below a limit of 262,144, a large store reopens files more often; this was not measured. The systemd units set 524,288.

**Test.** `TestIdleConnectionsLeaveDescriptorsToTheStore`, on real processes. Without the fix, the node exited after 105 MiB.
