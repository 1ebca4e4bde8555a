# The mirror does not offer the writes after a confirmed large write

**Found by** an independent test of the core protocol at 77829a80.

**How it showed.** One write of 2,112 KiB and 32 small ones were acknowledged, and the owner crashed. The region was lost 8 s later, before a takeover, with 5 to 7 of those writes.

**Cause.** The mirror cut its offer before the first large record above its horizon, taking that record for unconfirmed. The horizon can be 200 ms old.

**Fix.** The offer has the whole tail and lists its large records. The follower, which knows what it holds, stops before the first one that it lacks.

**Test.** `TestMirrorOffersTheWritesAfterAConfirmedLargeWrite`. The simulation's model now takes volumes of 4 MiB for it.

**Cost.** During an upgrade, a follower of 77829a80 also fetches an unconfirmed large record.
