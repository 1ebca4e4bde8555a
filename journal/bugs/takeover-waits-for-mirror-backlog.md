# A takeover is slow if the mirror's disk has a backlog (open)

**Found by** an independent test of the core, on real processes.

**Symptom.** Under 70 MB/s of writes, the mirror's disk became 200 times slower than tmpfs, and the owner was killed 10 s later. The volumes paused for over 15 s instead of 6. Since a remote copy replaces a stalled mirror (ac296271), the longest pause was 9.8, 7.0 and 7.7 s, and the volumes left their region. In one of these runs the region was then marked `failed`, although the mirror's node, its last one, was running. No write was lost.

**Cause.** A mirror confirms from memory, and counts as complete with up to 256 MiB of tails that its store lacks. The preview and the seal each wait for its slow commits. `storeMirrorTail` then appends the whole backlog, and that commit exceeds `diskStallTimeout`. Only then does the standby take over.

**Attempts.** Both were prototypes, and neither was kept. The simulation has four seeds and a disk of 4 MiB/s. The real processes shared four cores of a busy machine.

| Option | Real processes, s | Simulation, s | The same with the standby down, s |
|---|---|---|---|
| No change | 9.8, 7.0, 7.7 | 7.3 to 8.0 | 10.0 to 11.8 |
| The fetch stores the tail in bounded commits | Over 16, twice | 10.0 to 12.0 | 9.3 to 11.1 |
| A mirror with over 8 MiB of tails and slow commits answers like a stalled one | 4.2, 4.3 | 5.1 to 8.0 | **Not served after 60 s** (the first seed) |

- Bounded commits keep the node reachable, so nothing replaces it, and the volumes wait for the whole backlog. The large commit is what lets the standby take over.
- The second option needs a remote copy that can serve. Without one, nothing ends the wait: a sealed mirror stores no backlog, so its answer never changes. The region was also still marked `failed` in one of two runs, probably since `retainMirrorTail` stores the backlog in one commit too.

A fix needs the second option only for the groups that the controller can move, which takes a new field in each seal. It also needs an estimate of the backlog's time that keeps the volumes of a merely busy mirror in their region, and bounded commits in `retainMirrorTail`. There was no time left to test such a change of the takeover.

**The overloaded mirror.** Neither prototype changed `TestOverloadedMirrorTakesOverInTime`, which took 7.1 to 7.6 s. Whether a backlog caused the [fleet's 8.8 s](../fleet-recovery.md) was not measured.

**Test.** `TestMirrorWithABacklogTakesOverInTime` is an expected failure.
