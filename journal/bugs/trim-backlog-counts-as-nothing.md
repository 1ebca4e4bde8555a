# A backlog of trims counted as nothing

**Found by** an independent test of the core.

**How it showed.** The standby was down during 4 million trims, and returned on links of 0.5 MB/s. The volume was `protected` with an estimate of 10 s, and its failover took 210 s.

**Cause.** The witness's backlog and the measured rate counted only blocks with data.

**Fix.** A zeroed run weighs 32 bytes, about its size in a message, in the backlog, in the received part of it and in the rate. The estimate, the protection state and the throttle follow from those.

**Cost.** The index's summaries do not count zeroed runs. For a large backlog the estimate assumes full leaves, so it can be too high, and the volume then stays `degraded` for longer than necessary.

**Test.** `TestTrimsCountInTheBacklogAndInTheRate`.
