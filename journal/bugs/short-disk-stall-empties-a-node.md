# A disk's stall of seconds emptied its node for 10 minutes

- **Found by:** an independent study of the burst. Twelve nodes got 21 verdicts in 45 minutes.
- **How it showed:** two of a region's four nodes were nearly empty, and the others had 1.9 times their volumes. Fourteen of the verdicts ended within 32 s. Six hit a node without commits, on a probe of 6 to 33 ms.
  On 48 machines, seven nodes owned nearly nothing in a burst.
- **Cause:** every verdict took all groups for `rebuild_delay`, however mild or short the fault was. The limit of slow nodes ignored a node that was healthy again but still empty. One slow probe in each sample sufficed for an idle disk.
- **Fix:**
  - The verdict ends after 5 s of normal samples, and the first probation 5 s later. Only a relapse soon after the groups' return suggests that load causes the fault. The first gets a minute, and the second `rebuild_delay`.
  - A busy node with a mild fault [sheds load in steps](../load-shedding.md), to peers with room. It gets its verdict only if it is still an outlier without those groups.
  - Nodes on probation count for the limit, unless the new fault is severe. A severe one ends the probations instead, so that the empty nodes take load again.
  - An idle node repeats a late probe, and its samples count for a quarter. The cause of the late probes is unknown, so the repetition is a guess: that they were the first operation after a pause.
- **Not done:** no verdict at all without load. The first client of a failed disk would then wait for 5 s that the probes could have saved.
- **Cost:** a node that is slow only under load takes its groups back twice, and delays them for 5 s each time. A disk that is 3 to 6 times slower loses its last group after about 12 s instead of 6, and its mirrors after 15 s. An idle slow disk is found after 20 s.
- **Tests:** `TestVolumeReturnsSoonAfterShortDiskStall`, `TestMildStallMovesOnlyAPartOfTheGroups`, `TestOnlyASevereFaultEmptiesASecondNodeDuringAProbation`, `TestIdleDiskIsSlowOnlyAfterALongSeriesOfProbes`, `TestIdleNodeRepeatsALateProbe`.
