# A crash in a burst reported breaches of the loss window that had not happened

**Found by** a run of the whole fleet: four volumes reported a lag of 5.3 s after a takeover. A quarter of the fleet then reported 124 breaches of up to 22 s in four kills.

**Cause.** A new owner counted each inherited write as answered on its arrival, unless the old owner had left a mark, and a crash leaves none. In a burst many writes have no reply:

| Writes | Why they looked late | Of the 124 |
|---|---|---|
| Those whose replies the budget held | The followers fetch them 4 s late on purpose | 27 |
| Those that a restarted owner found on its disk | They had waited through its whole downtime | 97 |

A build that logged each breach's oldest write gave these counts. Each write of the first row was at or after the mirror's first held sequence. For the second row that was not logged, and the simulation reproduces it.

**Fix.** The owner answers an unconfirmed write only if its mirror has it, and has not been told that it is held. So the mirror's seal now returns the first sequence that cannot have a reply, as does a running owner's, and the new epoch's record carries it. A write that was held and then answered counts from its last report.

**Wrong guess.** Those later times also ordered the followers' fetches at first. The worst real lag in the simulation rose from 4.2 to 4.8 s in one case, so the order stays that of the arrivals.

**What the lag still includes.** It ends with a confirmation, which a follower delays while it fetches the rest of the tail. That added up to 0.9 s to a delivery after 4.2 s.

**Cost.** One field in a seal's reply and in the record. Nodes of 77829a80 send none, so their writes count as before.

**Tests.** `TestLossWindowHoldsThroughEachInterruptionOfTheOwner` now requires that no node counts a breach, and failed in 20 cases without the fix. `TestLagFollowsTheWritesToTheMirror` and `TestRestartedOwnerCountsNoBreachForAWriteThatItsMirrorLacks` cover each row.
