# Scrapes of the metrics saturated the active controller

**Found by** a CPU profile of the whole fleet's burst, with 4,000 volumes.

**How it showed.** The controller used 1.4 cores. Its quorum commits took 0.5 to 1 s, and the seals of a plain handover 0.6 to 1.7 s.

**Cause.** `GetMetrics` took 12.6 s of the profile's 15 s, on the coordinator's loop. Each of the 72 load generators scrapes the controllers every 250 ms. The scrapes shared the cluster's summary, which took 3.6 s. But each also estimated the recovery time of every group, which took 8.9 s. Every answer of a node or of the quorum queued behind them.

**Fix.** The longest recovery time is a part of the summary. Its age is at most 25 µs for each group, which is 100 ms at that size, so the cost no longer grows with the rate of scrapes. The summary itself remains, at about a quarter of a core while anyone polls that fast.

**Cost.** `epochvol_estimated_recovery_seconds` is as old as the other metrics. The gain is computed from the profile, and was not measured on the fleet.

**Test.** `TestScrapesShareOneVisitOfTheGroups`.
