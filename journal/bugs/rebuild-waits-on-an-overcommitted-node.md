# A rebuild waited forever on a node that a takeover had overcommitted

Found in the simulation, at the documented size with two nodes in each region. No data was lost.

**Trigger.** A node is down for 4 s during a region's rebuild. Its mirrors take over, and the groups later return. In the traced run, the node got back more groups than it had lost. Its assigned copies then took 90.1%, and the other node's 80%.

**Cause.** The node refused its last first copy. Groups left a node only from 5 points above its region's limit, which was about 93%, and a paused first copy never changes its node.

**Fix.** A node is also relieved if it pauses a first copy while its assigned copies exceed 88%. The destinations have the same limits as before.

| Version | Runs of `runIdleOutage` with that restart, seeds 1001 to 1012 | Unfinished after 120 s |
|---|---|---|
| Before the rule for space | 12, not traced. The slow link alone can exceed that time | 9 |
| With the rule | 12, of which 2 ended early at the check of second copies | 3 |
| With this fix | The same | 0 |

## Open: the same restart can evict a second copy

Three of 14 seeds fail the check of second copies. A first remote copy stays below 88% only while its node has an evictable second copy. A node has none while its mirrors' owner is silent, or after it has taken their groups over. It then fills to 90%, and evicts when they are mirrors again.

A prototype kept that limit in both states. It still failed 2 of 14 seeds, now on the restarted node, and was dropped. One of its runs did not finish: a witness kept three whole copies, 4.4% of its node, beside their complete rebuilt standbys. The cause of that was not found, and no run without the prototype showed it. The limit of 88% for every first copy without a permission was not tried.
