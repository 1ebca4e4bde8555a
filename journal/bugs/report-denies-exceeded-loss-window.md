# A report says that the loss window held when it did not

**Found by** an independent test of the core protocol at 77829a80.

**How it showed.** Writes of 8 s were lost, and the report had `may_exceed_loss_window: false`.

**Cause.** The report counted from the last contact with the owner. After the owner's crash, the window runs until the mirror and the restarted node can no longer send.

**Fix.** The report counts from the last contact with the owner's store, the mirror or, after a region's loss, any node of that region. Without that time it is never `false`.

**Test.** `TestReportCountsTheLossWindowFromTheLossOfTheMirror`.

**Cost.** The flag is `true` if the region is lost over 5 s after an owner's crash and before a takeover, even if the mirror delivered everything. It becomes `false` once a complete report lists no lost write.
