# A protected volume's failover repeats the relay

**Found by** an independent test of the fixes. a044907 has it too.

**How it shows.** A standby lacks 68 MiB, which the witness relays at 500 KB/s while a client writes 40 KB/s. The owner's link returns at 100 KB/s, and the home region fails once the volume is `protected`.
The failover takes 166 s against an estimate of 60 s. It fetches 71 MB, although the relay has already sent 61 MB.

**Cause.** The relay scans through the witness's pin, (6, 433] in the traced run. The owner's stream then starts at 485, so the hole becomes (6, 485].
A hole has one cursor, and the relay's scan omits (433, 485], so `saveScanProgress` rightly refuses to copy its cursor. That cursor exists only in the relay's task, which the seal ends. The recovery resumes at the slow backfill's cursor.
`GetReceivedHoleBytes` still reports the relay's bytes, and the witness subtracts them from its backlog.

**Not fixed.** These options come from reading the code.

| Option | What it needs or costs |
|---|---|
| Copy the relay's cursor to the larger hole | Wrong data: the recovery would skip the writes of (433, 485] below the cursor |
| Pass the relay's scan to the recovery, which finishes (6, 433] and then fetches the rest | The standby must keep its pin at 433 across the seal. A cut, an eviction, unpinning or a new role must drop the scan. A sealed witness already keeps its own pin |
| Count `scannedBytes` only while the scan covers the first hole | It skips no block. The volume stays `degraded` for longer, and the failover is no faster. The throttle uses the same backlog, so it may slow writers more |

**Attempt, not kept.** With the third option, two of the test's four seeds recovered in 11 s. The other two were still `protected` with an estimate of 65 to 67 s, and took 134 to 137 s. The reason for that was not found, and the effect on writers was not measured. The second option was not built.

**Test.** `TestProtectedVolumeRecoversInTimeAfterItsStreamStartsDuringRelay` is expected to fail.
