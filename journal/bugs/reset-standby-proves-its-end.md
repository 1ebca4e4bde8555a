# A standby that was reset still proved its end

**Found by** an independent review of [the takeover without a large write](takeover-waits-for-large-write.md).

**How it showed.** Only in a package test: a standby that had discarded its replica reported a proven end at sequence 0. By reading, a mirror's promotion at floor 0 would then omit a large write that the standby had confirmed. No lost write was produced.

**Cause.** The promotion recognized a discarded replica only by an end below the floor.

**Fix.** A reset makes the standby's end unproven, until the owner's next stream tells it what is confirmed.

**Cost.** A failover within that interval does not report its flushed writes as preserved.

**Test.** `TestResetStandbyProvesNoEnd` fails without the fix.
