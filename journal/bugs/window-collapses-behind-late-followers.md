# A link's window collapses behind a late follower

**Found by** a study of the fleet's burst. 77829a80 has the same defect.

**How it showed.** With every follower 200 ms late, links without a limit carried 12% of the load, and 3% at 400 ms. `guaranteed_bandwidth` made no difference.

**Cause.** The window took every delay for a queue on the path. A saturated link had its rate times one round trip plus 125 ms in flight. With a longer latency, each window lowered the rate, and the next window with it. The same state withdrew the guarantee from all but light groups. A larger window alone did not help, because one exposed write limits the bytes in flight to the budget, which also follows the rate.

**Fix.** The window covers the part of the delay that is known to be no queue on the path, and a link that needs more than its budget exposes no write. [Late followers](../late-followers.md) has the design and the measurements.

**Tests.** `TestLinksCarryTheLoadToLateFollowers` and `TestEveryVolumeProgressesWhileAllFollowersConfirmLate` in the simulation, and `follower_delay_test.go` and `route_test.go` in package `flow`.

**Cost.** While a link to a late follower needs more than its budget, even a light volume's write waits for its confirmation. A group that waits for a standby that is 260 ms later than its witness sends its log to both. Each remote lease reads `TCP_INFO` twice.
