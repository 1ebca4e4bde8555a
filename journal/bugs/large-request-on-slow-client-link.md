# One large request on a slow client link hung the attachment

**Found by** an independent test of the clients.

**How it showed.** At 0.8 MB/s between a host and the owner, a request of 32 MiB got no reply in 150 s, while the link carried 116 MiB.

**Cause.** The node's 30 s covered a whole request or reply, and the device counted only complete replies. It then resent from the first byte.

**Fix.** Each MiB restarts the node's timeout. Restarting it at each byte would let a client hold its buffer with a trickle. The device keeps a connection on which TCP moves data.

**Cost.** A client that sends 35 KB/s can hold a buffer of 32 MiB for 16 minutes, within its tenant's share.

**Test.** `TestTransferThatProgressesOutlastsTransferTimeout` and `TestReachableOwnerIsSilentOnlyIfRecentListingShowsNoLimit` fail without the fix. The script's write and read each took 43 s, and the link carried 32 MiB.
