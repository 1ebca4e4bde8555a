# Two slow disks during a region's outage caused ENOSPC

**Found by** a test of the documented size, as a known issue. A review of the design found the cause.

**How it showed.** Each surviving region had one slow disk. Overwrites failed on nodes at 90% to 92%.

**Cause.** During an outage the witness is in the standby's region, and any delay of the standby sent it the log too. Those second logs took 10 to 15% of the failing nodes.

**Fix.** A witness above 70% gets no log for a standby of its region that answers, and replies wait for that standby while it is late. An acknowledged write is never withheld, so the loss window does not change.

| Variant | Seeds with `ENOSPC` |
|---|---|
| Withheld while the standby's oldest acknowledged write is under 2 s old. Evictions by the settled bytes | 5 of 8 |
| The same, and transient bytes evict after 10 s, 5 s or 3 s above 90% | 2, 0 and 0 of 8. With 3 s, 0 of 24 |
| That bound was no bound: a write that waits has no lag, and one behind a stalled session waited 4.9 s. So 2 s from the append | 4 of 12 |
| Chosen: 2 s of lag, or of the session's silence | 0 of 12 |

In 4 of those 12 seeds, one or two groups still had no new remote copy after two minutes of slow disks. That is the known issue of a slow node that leaves its region without room. All 12 got their copies once the disks had recovered.

**Cost.** While a region is lost and the witness is above 70%, writers follow a slow standby's pace, and wait 2 s for a silent log session.

**Test.** `TestOverwritesSucceedOnTwoSlowDisksDuringARegionsOutage` fails without the fix. `TestWitnessBesideAStalledStandbyGetsEachAcknowledgedWriteAtOnce` bounds the wait and the exposure.
