# A host rewrote its whole state for each attachment

**Found by** an independent test of the clients.

**How it showed.** After a region's loss, a host with 4,000 attachments served about 2,200 to 2,500 of them within two minutes, and wrote about 2 GiB.

**Cause.** Each entry saved its ended generation before it resumed. Each save encoded and synced all entries under one mutex, so the cost was quadratic.

**Fix.** Group commit: one write covers every change made before it began.

**Result.** In one run of the same script on three busy cores, the cluster served all volumes after 16 s and the host after 49 s, with 21 MiB written in that period. Sequential `attachment add` commands still write the file once each.

**Test.** `TestConcurrentChangesShareOneWriteOfTheState`. Without the fix, 500 changes wrote the state about 500 times.
