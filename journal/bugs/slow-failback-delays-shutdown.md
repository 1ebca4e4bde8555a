# A failback under load moved 3 volumes a second, and a SIGTERM waited behind it

- **Found by:** a [fleet run](../fleet-burst.md), and an independent test at the limits, in which a node reached the 60 s limit of its shutdown.
- **Cause:** the moves in progress could have 0.3% of the write rate, which is 12 of 4,000 volumes. So the pace was 12 volumes in the time of one move, and load lengthens a move from 0.4 s to several. All moves shared one queue and that budget.
- **Fix:** a move counts toward the 0.3% for its first 0.4 s, and then toward a limit of 3%. The groups of a stopping or slow node go first, and only their own pauses count against them. A stopping node hands a group to its mirror even if its failback is ready, since that move can wait for a fetch.
- **Rejected:** a share of 3% for all moves. It would raise the commit p99 of an unloaded cluster, whose failback already takes about 40 s. The sum of the paused time is the same at any pace, so only slow moves need more room.
- **Cost:** while moves are slow, more writes meet a pause at once, for a shorter time. In the model with pauses of up to 1.5 s, 1,333 of 4,000 volumes took 40 s instead of 225 s, and at most 1.4% of the writes were paused. A volume that leaves a stopping node during its failback pauses twice.
- **On real processes,** where a move took little more than 0.4 s, that failback took 45 s instead of 49.5 s, in one run of each.
- **Tests:** `TestFailbackKeepsItsPaceWhenMovesAreSlow`, `TestHandoversOfStoppingNodePrecedeFailback`.
