# A failed owner's tail crosses a shared uplink twice

**Open.** **Found by** the simulation, during [the fix of a withheld tail](../tail-duplicates.md). It was not tried on real processes, since the local cluster limits each link separately.

**Symptom.** The links to both other regions have one queue, which falls to 1/16 of the load. The owner then fails. 16 of 48 cases exceeded the loss window before that fix, mostly after a restart or beside bursts. A kill or a power loss under a steady load holds. That fix added one case, the pause of an owner of 40 volumes at the moment of the fall.

**Cause,** from reading and not traced. The budget assumes that the witness's link is another one. A new owner sends its inherited log to the witness too once the lag exceeds `witnessLag`, and a tail goes there after 4 s.

**Left to try.** The new owner could use the standby's reports of progress, as an offer does. That covers no live owner, whose witness must get the log within the same second if only the standby's link has fallen. No fix was built.

**Test.** `TestLossWindowHoldsThroughARestartOnASharedUplink` is an expected failure.
