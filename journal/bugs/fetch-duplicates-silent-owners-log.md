# The tail's fetch duplicates the log of a silent owner

**Found by** an independent test of the loss window. 77829a80 exceeds the window in the same test.

**How it showed.** One node owned 16 busy volumes. Its links fell to 1/15.5 of the load, and it went silent 0.3 s later, while its sockets still delivered their buffers. Writes of up to 5.9 s were lost with the region.

**Cause.** A follower took 0.25 s without a batch for the end of the owner's log. A session has several stripes, and delivers its batches in order. On a slow link, a trace showed 2 s without a batch while bytes kept arriving. The follower then fetched the same records from the mirror, and the two transfers shared the link. The seal, about 3.3 s after the silence, could also discard every batch that waited for an earlier one.

The simulation had no stripes, so the same load took at most 3.5 s there. The number of volumes was a wrong first guess: it only lets the fetch request more at once.

**Fix.** The follower asks the session whether any byte has arrived. A seal waits up to 1.25 s while a suspected owner's log is arriving. In the same trace, the standbys then sent no read, and had every answered write 3.9 s after the fall.

**Test.** `TestFollowerFetchesNoTailWhileASilentOwnersStripesDeliverIt` fails without either part of the fix. `TestIncompleteTLSRecordCountsAsReceived` covers the transport.

**Cost.** The takeover from a paused owner on a slow link can start 1.25 s later. Each read of a stripe between regions reads the clock, which was not measured.
