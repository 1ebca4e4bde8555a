# A refusal of 20 MB was stored in the quorum

**Found by** an independent test of the guards.

**Symptom.** A request with a name of 20 MB took 6 s to refuse.

**Cause.** The recorded outcome held the whole message, which quoted the name.

**Fix.** The message is cut at 4 KiB, as in the event.

**Cost.** A longer refusal is truncated.

**Test.** `TestRecordedRefusalIsBounded`.
