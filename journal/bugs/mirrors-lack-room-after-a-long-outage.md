# Mirrors lacked room after a long outage

**Found by** an independent test of the limits.

**How it showed.** After an outage beyond `rebuild_delay` and the failback, 82 of 180 volumes had no mirror copy at the documented size. `status` advised adding nodes.

**Cause.** The rebuilt standbys stayed in the two surviving regions. Each of those then held 7/6 of the data, and the returned one 4/6. Nothing moved a standby between regions.

**Fix.** While a mirror has no room in a region, standbys leave it for their witness's region, until both have equal parts of their home's data. That bound is the original placement, so no move causes another.
Only protected volumes at home move, without a chosen region, and at most four at once to a node.

On real processes at a fill of 80%, 21 of 120 volumes had no mirror copy 85 s after the failback. Now all had one after 11 s (one run each).

**Rejected.** Giving each returned standby its role back would send only the changes. It would delay `active` after every long outage, also where there is room, and misses the volumes that were created meanwhile.

**Cost.** Up to a third of the data crosses a link once more. A volume is `degraded` during its move, while the former standby keeps its copy and receives the log.

**Test.** `TestEveryVolumeReachesTheCopiesThatFit`.
