# A takeover just after a failback took 31 s and left the region

**Found by** an independent test of the journal's leads.

**How it showed.** The owner crashed as `region failback` returned. The standby took over after `node_timeout`, in another region.

**Cause.** The former mirror caught up, and was compared, only after the move. In the simulation's case it was even gone: it had raced the former owner for the standby's first copy, and was removed when it lost.

**Options.**

| Option | Result |
|---|---|
| The command waits for the mirror | Rejected. The volume is as exposed, and only the command's time changes |
| The takeover fetches and compares | Rejected. After a long outage that exceeds `node_timeout` |
| The former mirror catches up before the move | Built first. The simulation's case still failed, since it had no former mirror |
| Any node with room does, by preference one with an outdated copy | Chosen |

**Fix** (`coordinator/next_mirror.go`). Before a move to the home region, that node becomes the standby's learner, and backfills from the standby within the region. The owner compares it if its region had failed. The move's record counts it as the mirror.

A move is not delayed if the group must leave its owner, or no node is available. It gets one attempt, which ends when the owner loses contact, and after `rebuild_delay`. An owner of 77829a80 compares no learner, so that comparison still follows the move.

**Cost.** Each volume moves later by its mirror's catch-up and comparison, and needs two more changes of its record. Meanwhile its log crosses the link twice. So only a tenth of the cluster's groups and write rate prepare at a time, in [equal parts for each node](../fleet-recovery.md#the-failback). In the fleet's model, the failback of 1,332 volumes takes 41 s instead of 39 s, and with slow commits 45 s instead of 40 s.

That model then moved 17 groups off a "hot" node that the failback was about to relieve. The search for hot nodes now omits the work of an owner whose group is leaving the region.

**Still open.** A switchover away from home builds its mirror after the move. An evacuation uses that path, and should not wait. `TestMirrorTakesOverJustAfterSwitchover` is an expected failure: the volume returns to its former region after `node_timeout`.

**Tests.** `TestMirrorTakesOverJustAfterFailback`, `TestSlowNextMirrorsDoNotDelayThoseOnOtherNodes` and `TestFailbackRepairsADivergentMirrorBeforeTheMove`.
