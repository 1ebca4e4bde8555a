# An idle owner did not send a changed list of complete copies

**Found by** the simulation's check of skipped ticks, at seeds 91103018 and 91505702 of `TestSeeds` at 77829a80.

**Symptom.** A panic, "missed activation". Without that check, an incomplete mirror kept an empty witness or spare as a source of its backfill until the group's next write.

**Cause.** `hasCopy` compares a follower's end with `logStart`, so an empty follower has a copy until the log is first trimmed. A tick runs `updateStreams` before `trimLog`.
If the tick itself emptied the log, the owner was idle at once, and no tick saw the new `logStart`. In both seeds it went from 0 to the log's end in the last tick.

**Fix.** `trimLog` activates the owner whenever it advances `logStart`. That covers every rule that reads it.
The first attempt stopped there, and both seeds still failed: the pass cleared `needsTick` after each tick, and so discarded any activation by the tick itself. It now clears it before the tick.

**Cost.** At most one more tick before an owner becomes idle.

**Test.** `TestTrimOfLogPrecedesAnotherTick`. Both seeds pass at 77829a80 with these two changes alone.

An earlier panic with this text, in a group with a spare, had been attributed to the coordinator's `active_groups.go`. Only the replication engine has that text.
Its seed was not kept. Seed 91103018 has a spare too, as does [the silent witness](idle-owner-misses-silent-witness.md).
