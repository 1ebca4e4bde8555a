# A volume stayed blocked for an owner that had returned

**Found by** an independent test of the runbook. 77829a80 has it too.

**How it showed.** The owner and its mirror were down until the volume was blocked, and the owner returned alone. For 30 s the volume still named that node and advised a promotion, and `promote --blocked` moved it out of its region.

**Cause.** A restarted owner first waits for its mirror's report. No attempt runs meanwhile, so nothing replaced the last attempt's result.

**Fix.** That wait makes the state `pending`, with its own reason.

The same test found that the runbook's "bring either node back" was wrong. A restarted mirror cannot prove that it was synchronized, so the volume waits for the owner or a promotion. The page now says so.

**Cost.** None.

**Test.** `TestReturnedOwnerEndsTheBlockedState`.
