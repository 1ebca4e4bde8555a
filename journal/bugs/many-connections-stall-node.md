# Many connections to one volume stalled their node

**Found by** a stress test of the documented limit of 20,000 connections.

**Symptom.** One write of 4 KiB on each of 12,000 connections stalled the node for 9 to 10 s. Its other volumes changed their owner.

**Cause.** The first request of a connection listed the unanswered writes of every other one, which took 71% of the profile. A search for the same pattern found seven more such visits.

| Event | It visited | Now |
|---|---|---|
| A client's first request | Every connection, for its unanswered writes | One list of them for each volume; a connection records a position |
| A handshake, and a close | Every connection of the volume | Linked lists of the open and the closed ones; a successor waits on one channel |
| Each write | Every last probe in progress | The oldest, since their numbers ascend |
| A new client | Every proxy, for an order notice | The newest 32. A notice only saves a probe, and a volume has at most 16 attachments |
| A session's handshake | Every handle of the group | A map by session and volume |
| A tick | Every handle, to find those that watch sequences | A list of the watchers |
| A close | Every waiting write, and every throttled request | Only if the handle has one. Closes share one pass over the writes, and the limiter drops requests lazily |
| A drain, for each disconnected client | Every connection | One pass for all of them |

**Result.** On four shared cores, one run each: the other volume's longest write went from 9.3 s to 0.3 s, and the node's CPU time from 13.3 s to 1.3 s. No volume changed its owner.

**What remains.** A new connection's read still searches the writes that were unanswered when it began, while any of them is. The server's scan visits each connection four times a second, outside the event loop. A change of the group's record visits each handle once.

**Tests.** `TestCostOfAConnectionIsIndependentOfTheOtherConnections` and `TestCostOfAHandleIsIndependentOfTheOtherHandles` compare an operation beside 20 and beside 20,000 others.
