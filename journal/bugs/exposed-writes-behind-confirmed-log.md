# Exposed writes waited behind confirmed log

**Found by** an independent test of the core under load.

**Symptom.** The standby's link was cut for 1.5 s, and then the witness's. Writes 5.8 s old were lost with the region.

**Cause.** The standby's stream first sent what the witness had confirmed, although it was the only path for the exposed writes.

**Fix.** A link's overdue streams may send about one budget of confirmed log. A further stream begins a new range at the horizon,
once its lag is 660 ms and nothing was confirmed for 400 ms, or once its lag is 2.5 s. Until then it may not exceed the link's window.

**Failed attempts.**
- Skipping at any lag of 660 ms gave a former standby 14 ranges in 20 s, although the other follower was confirming. `TestSecondCopyOnSlowLinkKeepsUpWithTheLog` caught that.
- Skipping alone left a lag of 5.1 s at 0.5 MB/s. Before the skip, the overdue stream had put 1.6 MB of confirmed log in flight.

**Cost.** The follower gets a hole, which a backfill or the relay must fill.

**Test.** `TestLossWindowHoldsWhenTheLinksAreCutInTurn` fails without either part. The original script loses no write.
