# Saved prepayments on many connections exceeded a limit

**Found by** an independent test of the attempt to [keep an expired prepayment](prepayment-charged-twice.md), which had caused it.

**How it showed.** Sixteen connections each prepaid 32 MiB with the private command, and read that much 25 s later. The 512 MiB took 0.99 s and 0.77 s at a limit of 64 MiB/s.

**Cause.** Each connection kept one expired prepayment for any time.

**Fix.** The attempt was undone, so every prepayment expires after 10 s. The reads take 7.87 s and 7.84 s.

**Test.** `TestDelayedPrepaymentCannotBeSavedForBurst` fails without the fix.
