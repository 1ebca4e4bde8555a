# An owner that died at the start of its epoch was never replaced

**Found by** an independent test of the core.

**How it showed.** A restarted owner, or the destination of a switchover, was killed just after its epoch's commit. The volume had no owner after 125 s, although nothing was lost.

**Cause.** Only the owner's start of the stream gave the mirror a target for the new epoch, so it was not synchronized.

**Fix.** A counted mirror that is ready when it adopts an epoch's first record sets its own target (`synchronizeAtEpochStart`). No earlier process of it can have confirmed anything in that epoch. `epoch_start_version` identifies the record; a rebuild changes the version, and an older controller does not set it.

**Cost.** One field in each group's record.

**Tests.** `TestRestartedOwnerThatDiesAtEpochStartIsReplaced` and `TestDestinationThatDiesAtEpochStartIsReplaced` fail without the fix.
