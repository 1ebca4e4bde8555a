# A restart of the owner and its mirror during bursts exceeded the loss window

**Found by** the simulation's sweep, after [the fix of a withheld tail](../tail-duplicates.md). It was not reproduced on real processes.

**Symptom.** One volume saturates the link, which falls to 1/16, and twelve more begin to write. Both nodes restart 20 ms later. 5 of 72 seeds kept a write in one region for 5.04 to 6.04 s.

**Causes,** from a trace of each offer and read. The table has the worst of 44 runs: four seeds, and a restart 20 to 120 ms after the bursts began.

| Cause | Fix | Worst lag after it |
|---|---|---|
| None fixed | | 5.84 s |
| Six groups had 256 KiB each on the owner's disk, which waited for the mirror. Each burst alone fitted in the rest of the budget, so none got a stored limit. The standby fetched those 1.5 MB as answered writes, for 2 s | A burst counts as held if other groups wait for the budget too, and the whole unconfirmed log exceeds it (`IsBudgetContended`) | 4.99 s |
| The restarted mirror has no report, so it offered the standby tails that the witness's budget had admitted, as primary ones. They took 1.3 MB of the standby's link | While the owner's node offers too, such an offer is a duplicate (`isSupersededByOwner`). An unregistered node also sends an empty offer, so that each follower knows of it | 4.97 s |
| The mirror's offer could precede the owner's by milliseconds, and a fetch keeps its priority | A new session gets such an offer one tick later | 4.36 s |

**Wrong guess.** An earlier attempt blamed only the mirror's early offer, and reached 5.09 s with a wait of 0.3 s. The largest part was the owner's own limit.

**Tests.** `TestLossWindowHoldsThroughARestartWhileBurstsAwaitTheMirror` measured 4.3, 6.4, 6.1 and 7.4 s without the first fix, and 2.4 to 3.6 s with it. `TestLossWindowHoldsThroughARestartOfBothNodesDuringBursts` was the expected failure, and runs 72 seeds with `-all-interruptions`, which all pass. The other two fixes add slack, and no test fails without them.

**Cost.** While several groups contend for a budget, a burst above 128 KiB waits for one more commit and for the mirror's echo. That latency was not measured. If only the mirror restarts after its owner's loss, and has no report, its first offer comes 0.1 s later.

**Not covered.** A group with at most 128 KiB that awaits its mirror still gets no limit within the first tick, since that would double the latency of small writes. Dozens of such groups could add up in the same way.
