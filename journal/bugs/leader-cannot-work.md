# A leader that could not commit or reach its nodes stayed the leader

**Found by** an independent test with partial network faults.

**Symptom.** Behind a path that dropped full-size packets, the leader committed nothing and looked ready. A leader without a route to its own region's nodes blocked every failover.

**Cause.** Raft keeps a leader whose heartbeats arrive, and those are small. The router had no relay for the controller's own region.

**Fix.** A leader restarts its member after 10 s in which it commits nothing and no majority receives its entries, if the others can elect a leader. A transfer cannot work, since no follower has its last entry. Followers report the bytes that they receive, so a large entry on a slow link is no stall. The first attempt counted each read, and resigned on a slow link: a read of a chunked body returns only when its buffer is full. The own region now has a relay like any other. A single node that has failed a call is called on both routes, until it answers on the preferred one.

**Cost.** Changes stop for 10 s and an election. Each call to a dead node is also sent through the relay.

**Test.** `TestLeaderWhoseEntriesAreDroppedResigns`, `TestLeaderWhoseEntryIsSlowDoesNotResign`, `TestRouterRelaysToItsOwnRegion`, `TestRouterRelaysToOneNodeAmongAnsweringOnes`. On real processes, writes resume 3.6 and 3.7 s after the kill of an owner, where they had not after 60 s.
