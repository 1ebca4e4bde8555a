# The checker reported false violations, and could miss a true one

**Found by** an independent test of `bench` and `check`.

**Symptom.** After Ctrl-C within 2 s of a failover, `check` found no report for the new generation. After `volume update --mode async` it reported lost synchronous flushes. After the opposite change it checked none.

**Cause.** An interrupted run skipped the last collection of reports, and still marked its history as complete. The mode was recorded only at the start.

**Fix.** The last collection runs after an interruption too, and only its success writes the history's end. Each listing records the mode. A flush counts as synchronous if the listings before and after it say so, and no update was pending. The history format is now version 2, and version 1 is still read.

**Tests.** `TestHistoryOfRunInterruptedAfterFailoverPasses`, `TestFlushIsJudgedByTheModeOfItsTime` and, for the earlier format, `TestHistoryOfFormatVersion1IsChecked`.

Each regression test failed without its fix.
