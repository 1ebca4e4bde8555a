# Unfilled clones of several thousand states stopped their store

**Found by** an independent test of clones, from the code. A test of the store confirmed it; it was not shown on real processes, where each state needs its own command.

**Symptom.** With one block overwritten between the clones, the store failed with `write page: length=70128 exceeds 65536`, below 10,000 states.

**Cause.** One page has all versions of a block. The pins of a replica are bounded, but the states that bases retain were not.

**Fix.** `AttachBase` refuses another state once bases retain 1,024 of that source. The owner repeats the attempt in each tick, so the clone stays pending until a fill has ended. A follower gets a backfill meanwhile. Replay has no such check, so an earlier release's store opens.

**Test.** `TestBasesOfDistinctStatesFitInOnePage`.

**Cost.** That wait has no `blocked_reason`. Clones of one state are not limited.
