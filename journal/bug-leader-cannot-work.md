# A leader that could not commit or reach its nodes stayed the leader

**Found by** an independent test with partial network faults.

**Symptom.** Behind a path that dropped full-size packets, the leader committed nothing and looked ready. A leader without a route to its own region's nodes blocked every failover.

**Cause.** Raft keeps a leader whose heartbeats arrive, and those are small. The router had no relay for the controller's own region.

**Fix.** A leader restarts its member after 10 s in which it commits nothing and no majority receives its entries, if the others can elect a leader. A transfer cannot work, since no follower has its last entry. Followers report the bytes that they receive, so a large entry on a slow link is no stall. The first attempt counted each read, and resigned on a slow link: a read of a chunked body returns only when its buffer is full. The own region now has a relay like any other.

**Cost.** Changes stop for 10 s and an election. A call to a dead node of the own region is also tried through the relay. The route is still chosen for a whole region, not for one node.

**Test.** `TestLeaderWhoseEntriesAreDroppedResigns`, `TestLeaderWhoseEntryIsSlowDoesNotResign`, `TestRouterRelaysToItsOwnRegion`. On real processes, writes resume 3.6 and 3.7 s after the kill of an owner, where they had not after 60 s.
