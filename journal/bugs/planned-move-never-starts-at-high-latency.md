# A planned move never starts if the round trip to the owner exceeds 1 s

**Found by** an independent test of the drain before a move. No release had the bug.

**How it showed.** With a round trip of 1.1 s between the controller and the owner, a switchover stayed `moving` for 40 s, and writes stalled for up to 6.8 s. 77829a80 moved the volume in 6 to 15 s.

**Cause.** The drain's call had the 1 s timeout that suits the takeover from a slow node. A planned move fails with its drain, so it was planned again without end, and each request held the writes.

**Fix.** A planned move's drain has the seal's timeout, plus the time for which the owner may delay its reply.

**Test.** `TestSwitchoverCompletesAtARoundTripAboveOneSecond`.

**Cost.** A planned move notices an owner that does not answer after 2.3 s instead of 1 s.
