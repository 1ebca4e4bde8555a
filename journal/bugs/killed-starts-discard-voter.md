# Killed starts cost an intact voter its log

**Found by** an independent test of [the fix for damaged databases](damaged-quorum-database.md), which caused it.

**Symptom.** After two killed starts, a controller asked for its replacement, and was killed again as an empty learner. The loss of another region then left no leader.

**Cause.** A start was counted when it began, so any end of the process counted as damage.

**Fix.** Until the records are verified, the Go runtime appends each crash to `member/start-crashes`, and so do etcd's fatal errors. Only those count, unless they name a lack of space, memory, descriptors or permission. The first version looked for `unexpected fault address`. A trial showed that the runtime does not copy that line to the file, so it uses the signal's line.

**Tests.** `TestControllerWhoseStartsAreKilledKeepsItsLog` failed without the fix. The script that showed the bug now fails over in 10 s. `TestOnlyCrashThatIndicatesDamageIsCounted` covers the kinds of crash.
