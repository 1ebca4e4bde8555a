# An owner's crash blocked a volume whose only mirror was slow

**Found by** an independent test of the journal's leads.

**How it showed.** In a region of two nodes, the mirror's disk was slow until its verdict. The owner of an idle, `protected` volume then crashed, and the volume was still blocked after 125 s.

**Cause.** A slow mirror was retired although no node could replace it. Nothing then proved that the remote followers had every acknowledged write. A slow owner that handed its volume over left no mirror either.

**Fix, for a slow disk.** Such a node keeps or gets the role while no healthy node can (`coordinator/mirror_replacement.go`). A mirror answers from memory, so commits stay within twice their usual time, as the existing test requires.

**The same for the other two causes was built, and undone.** A write then waits for the slow mirror or for a remote follower.

| Cause | Slowest commit in the simulation | Limit of the existing test |
|---|---|---|
| `network_slow`, 50 ms | 51 to 57 ms | 20 ms |
| `cpu_starved`, 10% | 65 to 69 ms | 20 ms |

One fault would thus slow every commit of the region until its repair, to shorten an outage that needs a second fault and loses nothing.

**What remains.** With those two causes the volume has no mirror until the verdict ends. For a busy volume no design avoids that at the usual latency: a write that waits for no second node is on one disk only. An idle volume could be proven, if the owner had to tell the mirror before its next early reply. That needs a new message, and was not built.

**Cost.** The slow disk keeps receiving the writes of its mirrors' copies.

The tester's script now times out while it waits for the retirement. When it waited for the verdict instead, the takeover took 4 s.

**Tests.** `TestVolumeSurvivesOwnerCrashAfterSlowMirror` and `TestSlowFormerOwnerTakesOverAgain`. `TestVolumeSurvivesOwnerCrashAfterDelayedMirror` is expected to fail.
