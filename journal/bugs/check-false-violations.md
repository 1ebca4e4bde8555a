# The checker reported false violations, and could miss a true one

**Found by** an independent test of `bench` and `check`.

**Symptom.** After Ctrl-C within 2 s of a failover, `check` found no report for the new generation. After `volume update --mode async` it reported lost synchronous flushes. After the opposite change it checked none.

**Cause.** An interrupted run skipped the last collection of reports, and still marked its history as complete. The mode was recorded only at the start.

**Fix.** The last collection runs after an interruption too, and only its success writes the history's end. Each listing records the mode. A flush counts as synchronous if the listings before and after it say so, and no update was pending. The history format is now version 2, and version 1 is still read.

**Tests.** `TestHistoryOfRunInterruptedAfterFailoverPasses`, `TestFlushIsJudgedByTheModeOfItsTime` and, for the earlier format, `TestHistoryOfFormatVersion1IsChecked`.

Each regression test failed without its fix.

## Snapshots and resizes that the generator never saw

The checker bounds a fork by the operations sent, plus the snapshots that it read and the sizes that it saw. A snapshot that was deleted during the run, or two resizes between two polls, gave a false `loss_report` violation.

| Option | Result |
|---|---|
| Drop the bound | A report could then name any fork |
| Count the administration events | The event log is bounded, so a long run could miss some |
| Use the record's version | It also counts every change of a follower, so the bound is loose |
| List `snapshot_and_resize_count` with each volume | Chosen: the generator polls the listing anyway |

The scenario "fork exceeds the writes and the deleted snapshots" fails without the count.
