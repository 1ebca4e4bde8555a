# A protected volume's failover repeats the relay

**Found by** an independent test of the fixes. a044907 has it too.

**How it shows.** A standby lacks 68 MiB, which the witness relays at 500 KB/s while a client writes 40 KB/s. The owner's link returns at 100 KB/s, and the home region fails once the volume is `protected`.
The failover takes 166 s against an estimate of 60 s. It fetches 71 MB, although the relay has already sent 61 MB.

**Cause.** The relay scans through the witness's pin, (6, 433] in the traced run. The owner's stream then starts at 485, so the hole becomes (6, 485].
A hole has one cursor, and the relay's scan omits (433, 485], so `saveScanProgress` rightly refuses to copy its cursor. That cursor exists only in the relay's task, which the seal ends. The recovery resumes at the slow backfill's cursor.
`GetReceivedHoleBytes` still reports the relay's bytes, and the witness subtracts them from its backlog.

**Fix.** A hole also stores the cursor of a scan that ends inside it (`Hole.prefix_scan`, in `transfer/hole_progress.go`). The recovery finishes (6, 433] from that cursor, scans (433, 485], and closes the hole as a whole. No range ends at 433, so no pin must outlive the seal. Whatever drops the hole drops the cursor.

The same kind of repetition had three more causes:

| Cause | Rule now |
|---|---|
| The hole's end changes, as when a stream restarts after an empty range | The new hole inherits the progress of the one with the same start |
| The witness's horizon is inside the hole | The records above it are inserted as versions, and the scans end at the horizon |
| The witness's horizon is beyond the range after the hole | The fetch extends that range first |

The estimate had two errors. It subtracted bytes whose cursor no longer existed, so each hole now stores its own count. It also used the 2 s average of the rate, which peaks after each reply of a slow link. It now uses the lower of that and a 30 s average.

| Option | Recovery in the simulation, four seeds | Estimates |
|---|---|---|
| Before | 134 to 138 s | |
| Copy the relay's cursor to the larger hole | Not built. It would skip the writes of (433, 485] below the cursor | |
| Pass the relay's task to the recovery | Not built. The pin at 433 would have to survive the seal | |
| Count a scan's bytes only while it covers the first hole | 11, 11, 134 and 137 s | 65 to 67 s for the last two |
| The prefix scan alone | 17, 23, 57 and 65 s | 64, 62, 35 and 39 s |
| With the stored count and the 30 s average | 17, 42, 53 and 61 s | 64, 45, 60 and 62 s |

**Wrong guess.** Extending the later range first seemed sufficient by itself. If that range is empty, the extension replaces it and moves the hole's end, which dropped the progress. That led to the inheritance.

**Tests.** `TestProtectedVolumeRecoversInTimeAfterItsStreamStartsDuringRelay`, and `TestRecoveryFetchesNoVersionThatTheRelayHasReceived` for each position of the horizon.
