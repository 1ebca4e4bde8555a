# The budget counted bytes before compression

**Found by** independent tests of the protocol and of the core under load.

**Symptom.** On constant links of 1.5 MB/s, a client wrote zeros and then random data. The region's loss took writes that were 7 to 10 s old.

**Cause.** The link's rate was measured above the transport, which compresses. At a ratio of 50, a budget of 260 ms held 13 s of incompressible data.

**Fix.** The receiving transport tells the engine what compression saved in each message, and each confirmation returns the sum.
The budget and the limit of the unconfirmed log use the rate on the wire, and charge each write its full size. The window still uses the rate before compression.

Rejected without being built:
- A counter of the sender's savings includes the batches in flight, so the rate would overshoot when compression ends.
- A window at the wire's rate shrinks by the compression ratio in each round trip.

**Cost,** by arithmetic. While compression saves much, the bytes in flight exceed the budget, so writes wait for their confirmation, also those of light volumes.
Beyond a ratio of about 9, the unconfirmed log stays at its minimum of 1.5 MiB for each round trip. A follower of the previous release reports no savings, so the bug remains on its links until it is upgraded.

**Tests.** `TestLossWindowHoldsWhenWritesBecomeIncompressible` fails without the fix. `TestBothSidesLearnWhatCompressionSaved` covers the transport. Both original scripts lose no write.

0.6.0 removes the cost: [a batch counts with its compressed size](../compression.md#the-budget) once that is known.
