# The collector hung a node's loop

**Found by** a measurement of the engine on saturated cores. No release had it.

**How it showed.** Within 80 s of load on stores that were collecting garbage, every node stopped answering and used a whole core. Requests waited in the stage `event_loop`.

**Cause.** The collector started tasks until it had one for each stage. If another thread's step let collection catch up just then, each new task ended at once and lowered the count again. The simulation cannot reach this, since its disk work never runs during a callback.

**Fix.** The number of new tasks is computed before the first one starts.

**Test.** `TestAddingCollectionTasksEndsIfCollectionHasCaughtUp` fails without the fix. The load that showed the hang in two runs of two then ran to its end.

**Cost.** None.
