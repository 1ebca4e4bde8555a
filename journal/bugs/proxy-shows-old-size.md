# A proxy shows the old size while the owner is unreachable

**Found by** an independent test of the clients.

**How it shows.** The owner was paused just after `volume resize` had returned. New connections to `attach` got the old size for 4.1 s, in 2 of 3 trials and 0 of 2 controls.
A volume only grows, so such a client reaches no invalid offset.

**Cause.** A device took its size from the owner's handshake. `OpenExport` waited 500 ms for that, and then offered the size that it knew.

**Fix.** A device's size is the largest that a controller or an owner has reported for its volume and generation. The quorum has committed a listed size, so every later owner serves it.
A request beyond the connection's size waits for the next handshake. The requests behind it wait too, which keeps the device's one order.

**Not built.** A longer wait would exceed the handshake's timeout during a region's failover, and fail a connection that now only pauses.

**Tests.** `TestNewConnectionHasNewSizeWhileOwnerIsSilent` got the old size without the fix. `TestRequestBeyondOwnersSizeWaitsUntilOwnerHasGrown` covers the wait.
