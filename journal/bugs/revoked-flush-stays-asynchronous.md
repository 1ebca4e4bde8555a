# The flush of a revoked connection missed a change to synchronous mode

**Found by** the simulation, in one of 18,600 random seeds. It was not shown on real processes.

**How it showed.** An owner was cut off while its volume became synchronous and its clients were revoked. With its next lease it completed a flush from after that update, although earlier writes were in no other region. On a real node that reply would race with the close of the connection.

**Cause.** The owner upgraded its held flushes when an open handle changed its mode. The same catalog had just closed every handle.

**Fix.** A held flush follows its volume's mode in the catalog, as a pending FUA write does.

**Test.** `TestFlushOfRevokedConnectionBecomesSynchronous` fails without the fix.
