# A proxy shows the old size while the owner is unreachable

**Found by** an independent test of the clients.

**How it shows.** The owner was paused just after `volume resize` had returned. New connections to `attach` got the old size for 4.1 s, in 2 of 3 trials and 0 of 2 controls.
A volume only grows, so such a client reaches no invalid offset.

**Cause.** A device takes its size from the owner's handshake. `OpenExport` waits 500 ms for that, and then offers the size that it knows.

**Not fixed.** A longer wait would exceed the handshake's timeout during a region's failover, and fail a connection that now only pauses.
Offering the controller's size would need the device to hold requests beyond its own size. Neither was attempted.

**Test.** `TestNewConnectionHasNewSizeWhileOwnerIsSilent` is marked as expected to fail.
