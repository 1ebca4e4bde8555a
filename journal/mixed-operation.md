# Mixed operation only with the previous release

**Problem.** About 35 branches kept the records valid for running processes of d70e919 and a044907, and a second comparison served their standbys. Three known issues existed only beside those processes. Their stored data must still open.

| Question | Options | Choice |
|---|---|---|
| When do old records become format 3? | Once every process is upgraded, as before; at once | At once. Waiting would keep every branch for the case of a region that is down |
| How does a node learn that old processes run? | Call them; wait for a controller's request | Wait. A node's certificate may not call other nodes' control service, and no node serves before a controller has called it |
| When does a controller ask? | At every start; only while its records are old | Only then, and again before each term. Otherwise one forgotten old node would block every restart |
| What stops an old node that was only cut off? | A new peer format; the end of its incarnation | The incarnation. 91abe14 has the same peer format as a044907, and must stay accepted |

A node of format 1 or 2 may hold groups that were deleted without a tombstone. The version used to wait until every node had removed them. Each node now reports its own version, and the assignment that raises it past 2 settles them.

**Wrong guesses.**
- The first check accepted only a record with a valid checksum. Format 1 has none, so a controller started beside d70e919. The test on that fixture found it.
- `min_incarnation` seemed to be a whole fence. It covered only accepted sessions, so an upgraded owner would still have used its own session to an old follower.
- Raising the constant to 4 seemed harmless. The old rule would have treated that raise like the one from 2, and removed groups that an assignment omits instead of keeping them.

The earlier nodes state their version only in the text of a refusal, so the controller matches that text. Those releases no longer change.
