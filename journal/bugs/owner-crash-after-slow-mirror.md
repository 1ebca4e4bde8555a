# An owner's crash blocked a volume whose only mirror was slow

**Found by** an independent test of the journal's leads.

**How it showed.** In a region of two nodes, the mirror's disk was slow until its verdict. The owner of an idle, `protected` volume then crashed, and the volume was still blocked after 125 s.

**Cause.** A slow mirror was retired although no node could replace it. Nothing then proved that the remote followers had every acknowledged write. A slow owner that handed its volume over left no mirror either.

**Fix, for a slow disk.** Such a node keeps or gets the role while no healthy node can (`coordinator/mirror_replacement.go`). A mirror answers from memory, so commits stay within twice their usual time, as the existing test requires.

**The same for every volume with the other two causes was built, and undone.** A write then waits for the slow mirror or for a remote follower.

| Cause | Slowest commit in the simulation | Limit of the existing test |
|---|---|---|
| `network_slow`, 50 ms | 51 to 57 ms | 20 ms |
| `cpu_starved`, 10% | 65 to 69 ms | 20 ms |

One fault would thus slow every commit of the region until its repair, to shorten an outage that needs a second fault and loses nothing.

**Fix, for a slow network or CPU.** The choice is made for each group. One that writes little keeps or gets the slow mirror, and a busy one drops it (`coordinator/write_meter.go`). Both are ordinary changes of the record, so no rule of safety is new.

| Option | Result |
|---|---|
| The owner tells the mirror before it stops waiting for it | Rejected on paper. It needs a new message and a second meaning of "synchronized", and the first write after a pause still waits for a round trip |
| Only a group without any write has the mirror | Rejected on paper. A filesystem that commits every few seconds would have none, or two changes of its record for each commit |
| A leaky bucket: 20 writes ahead of two a second is busy, and an empty bucket is light | Chosen. A group changes its record at most twice in 10 s |

The constants are a judgment. At two writes a second and 70 ms each, a writer waits for 14% of the time.

**Still open for a busy volume.** Take a write whose reply waited for neither the slow mirror nor another region. A crash just after that reply leaves it on the owner's disk alone, so no takeover is lossless. The other replicas cannot tell that history from one without the write. A volume therefore has either the usual latency or the takeover, and a busy one keeps the latency.

That was first listed as an inherent limit. A review moved it back to the bugs: the argument shows only that a fix has a cost, and the fix that was undone ends the block for 50 to 70 ms in each commit.

**Cost.** The slow node keeps receiving the writes of its mirrors' copies. With a slow network or CPU, each write of a light group takes up to a round trip between regions, as do the first 20 or so of a burst.

The tester's script now times out while it waits for the retirement. When it waited for the verdict instead, the takeover took 4 s.

**Tests.** `TestVolumeSurvivesOwnerCrashAfterSlowMirror`, `TestVolumeSurvivesOwnerCrashAfterDelayedMirror`, `TestVolumeRegainsDelayedMirrorAfterItsBurst` and `TestSlowFormerOwnerTakesOverAgain`. The last fails for all three causes if a slow node does not get the role. `TestBusyVolumeSurvivesOwnerCrashAfterDelayedMirror` is expected to fail.
