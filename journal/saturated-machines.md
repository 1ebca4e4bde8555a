# Saturated machines, and the owners after a failback

The [rehearsal on 12 machines](fleet-real-size.md) found three faults: verdicts without a fault, unbalanced owners after a failback, and incidents of slow nodes that began too late.

## Verdicts without a fault
Three times a node was declared slow and lost its 83 to 105 volumes. The first guess was that the 3x bursts had caused that. The timestamps refute it:
one verdict came 1.5 s before a burst, one 0.3 s into a burst, and one at the steady rate too. A verdict takes 5 s of samples.
Some of the shared machines are slower than others, and the steady load alone saturated their CPUs.

| Verdict | Commit, ms | Probe, ms | Local round trip, ms | Run share |
|---|---|---|---|---|
| `network_slow`, no fault | 19.6 | 12.2 | 12.3 | 0.90 |
| `disk_slow`, no fault | 25.0 | 10.1 | 5.3 | 0.98 |
| `disk_slow`, no fault | 10.5 | 12.4 | 8.0 | 0.91 |
| A limited disk | 422 | 771 | 2.9 | 0.99 |
| 50 ms of delay | 3.4 | 2.1 | 53.2 | 0.99 |

To choose a rule, every sample of 12 other machines was recorded with verdicts disabled, for two minutes that included the fill and a burst.
The recording is in `internal/coordinator/health/testdata`, and the old rule declares one of its nodes `disk_slow`.

| Option | Verdict |
|---|---|
| No verdict during a burst | Not built: it would have prevented at most one of the three |
| Subtract a multiple of the timer's lateness | Refuted by the recording: the median was 0.93 ms on the slowest machine and 0.57 to 0.62 ms on its peers, while their commits differed by 7 ms or more |
| Higher thresholds | Not built: they would hide a tenth of the speed of a fast disk |
| Scale the disk's limit by the ratio of the round trips | Not built: on a fast LAN, 0.1 ms of noise would double the limit |
| Allow for the excess that commits and round trips have in common | Chosen |

A wait for a CPU prolongs both timings, and a fault only one. The smaller of the two excesses over the peers is therefore the estimate of that wait.
It is limited to 15 ms, or else a delayed network interface that also carries the node's disk would never be a fault.
A saturated node with round trips of 10 ms and more than its share of the traffic still hands over its excess.

The tests also add each fault to each node of the recording, starting at each second. That makes 1,132 trials of each fault.

| | Old rule | New rule |
|---|---|---|
| Nodes declared slow without a fault | 1 of 12 | 0 |
| 50 ms of delay, or 10% of the CPU: verdict later than 13 s | 0 | 0 |
| Disk times multiplied by 10: verdict later than 13 s | 77 | 81 |
| The same, declared `network_slow` | 8 | 0 |

The test's first draft allowed no late verdict, and both rules failed it. Where the peers' commits already take 2.5 times as long as a node's, a factor of 10 does not reach the threshold of 4.
The test then allowed 8% for the disk, and [its review](changed-tests.md#review-of-the-leadership-test-and-of-the-detection-on-saturated-machines) tightened that. The multiplication leaves out the larger commits that a slow disk causes.

In a region of two nodes both measure the same local round trip, so the estimate is about 0 and the old rule applies.

## The owners after a failback
A node was slow when its region was lost, so its groups were on its peers, waiting to return. A change of region discarded that `preferred_owner`, and a failback returns each group to its last owner.
The record now keeps the name in `home_preferred_owner` while the group is away. After the failback that node becomes the mirror, catches up over the LAN, and takes the group by a handover.

Evening out the counts after each failback was not built, because placement balances size and traffic too, and clients with a fixed URI expect their former node.
A failback directly to the preferred node was not built, because its copy would have to catch up across the WAN.
The handovers follow the command's return. If the node has no room for the copy, the group stays, as after any other return.

## The start of an incident
The node's record now has the start of the first sample of the series that led to the verdict, so an election after the verdict keeps it. A series continues while an overloaded node hands over its excess.
In the fleet model the incident had begun 5.1 s late, or 10.0 s with such a handover.

## The confirmation
One run of 200 s and one of 350 s, with the product code of this change, on 12 new storage machines under the rehearsal's conditions: 75,000 blocks/s and stores that were 62 to 74% full.
Steal was 1 to 6% at the median and up to 27%. Commit p99 is the median generator's, in the median second. No request failed, and `epochvol check` found no violation.

| Event | Moves | Incident's start after the fault, s | Last volume writable, s | Commit p99, ms |
|---|---|---|---|---|
| Steady, 210 s around the burst | 0 | | | 84 to 108 |
| A 3x burst of 40 s, of which 143,700 blocks/s were carried | 0 | | | 18,874 |
| 50 ms of delay | 83 | 0.3 | 6.0 | 122 during the fault |
| A disk limited to 30 MiB/s, which had written 125 MB/s | 84 | 0.0 | 5.6 | 103 from 15 s on |
| A process stopped for 90 ms of about every 100; its run share was 0.18 | 84 | 0.6 | 6.2 | 99 from 15 s on |

There was no other verdict, and no node was overloaded. East was lost while the delayed node was slow. When the failback returned, its nodes owned 111, 112, 111 and 0 volumes, and 9 s later 83, 84, 84 and 83.
The 83 handovers stayed within east, and east's standby counts did not change.

Each run gets other machines. Only the replay compares both rules on the same samples.

## 30 minutes without a fault
One continuous run at a31b34e, on 12 new storage machines under the rehearsal's conditions: 75,000 blocks/s on 1,002 volumes, TLS, and stores that were 66 to 74% full.
The machines are shared, and their processors' speeds can differ by a factor of two. Their steal was 1% at the median and 53% in the worst second.

**No node was declared slow or overloaded, and no group moved, for any cause.** No request failed and there was no lag breach. The worst lag, sampled once a second, was 0.68 s.
`epochvol check` found no violation in 78 million operations. Every read was verified: exactly if this run had written the sector, and for integrity otherwise.

Commit p99 is the median generator's, in the median and the worst second. Over all commits of the run, including the bursts, it was 422 ms.

| Period, s | Blocks/s | Commit p99, ms | Bare TCP p99, ms | Worst lag, s | Worst steal, % | Most incomplete mirrors |
|---|---|---|---|---|---|---|
| 0 to 60, after the fill | 75,300 | 72 / 105 | 38 | 0.28 | 27 | 4 |
| 60 to 581 | 75,500 | 75 / 211 | 43 | 0.42 | 38 | 0 |
| 581 to 630, first burst and its backlog | 98,100 | 1,802 / 11,207 | 57 | 0.65 | 18 | 9 |
| 630 to 670 | 75,600 | 87 / 733 | 48 | 0.40 | 47 | 0 |
| 670 to 735, high steal on one machine | 75,400 | **639 / 4,162** | 79 | 0.68 | 53 | 2 |
| 735 to 1,136 | 75,300 | 75 / 281 | 43 | 0.34 | 46 | 0 |
| 1,136 to 1,147, second burst | About 160,000 | 2,064 / 5,964 | 70 | 0.63 | 28 | 84 |
| 1,147 to 1,170, its backlog | 80,300 | 82 / 9,110 | 54 | 0.46 | 15 | 3 |
| 1,170 to the end | 75,500 | 66 / 136 | 37 | 0.27 | 26 | 0 |

Each burst tripled every generator's rate for 10 s. The generators had started up to 17 s apart, so the first burst reached the regions at different times.
`epochvol bench` has one burst in a run, so the second came from six more processes, which started within 1.1 s. They offered 150,000 blocks/s on 504 temporary volumes with 1 MiB of data each; the table omits their latency.
Neither burst was carried in full: the generators skipped 396,000 actions in all, and the longest stall was 4.5 s.

Some mirror was incomplete in 114 of the seconds, mostly because six copies were dropped for space after the fill. The count of 84 is one sample, taken while the temporary volumes were created.
Nine volumes were `degraded` for 1 s at second 103, for an unknown reason. None was ever `exposed`.

### Not fixed: a minute of high steal caused no verdict
From 670 to 735 s, west-4 had 36% steal on average. All three regions logged slow requests, 40 of about 95 on that node, and three volumes were `degraded` for up to 27 s.
The episode ended without intervention. The health samples were not recorded, so it is unknown whether the old rule would have declared the node slow, and whether moves would have helped.

### Memory
No process grew continuously. The table gives resident memory in MiB, as the range over the processes. The live heap comes from heap profiles.

| | Minute 9 | Minute 18 | Minute 22 | Minute 30 | Peak | Live heap, minute 11 | Live heap, minute 29 |
|---|---|---|---|---|---|---|---|
| Nodes | 474 to 651 | 638 to 748 | 644 to 745 | 642 to 724 | 1,758 | 188 to 241 | 186 to 218 |
| Controllers | 68 to 93 | 81 to 107 | 83 to 110 | 82 to 111 | 114 | 22 to 30 | 24 to 30 |
| Generators | 221 to 228 | 229 to 239 | 228 to 240 | 229 to 238 | 330 | | |

The nodes kept 50 to 210 MiB more after the first burst, and the second changed their median little. The bursts took nodes to 1,692 MiB. The peak was west-4's, at the end of its minute of high steal. It is close to the 1.75 GiB that a node may use, which also has to cover its socket buffers. Those were not measured.

## Verdicts on machines with heavy steal
In the [quarter fleets](fleet-burst.md), nodes with 20 to 60% steal were declared slow while their whole region was overloaded. An emptied node looked healthy after 15 s, and so no longer counted for the limit of one slow node, although its groups stayed away for 10 minutes. The next node then lost its groups too.

| Verdicts | Commit, ms | Local round trip, ms | Run share |
|---|---|---|---|
| Nine with steal | Up to 68 | 2 to 50 | 0.59 to 0.88 |
| Three with a slow disk | 99 to 1,313 | 3 to 4 | 0.99 |

The run share separates them. A node is now allowed 3 ms for each percent of run share that it has less than its peers, if those are busy or another node is on probation. The factor is about the smallest that excuses these samples. The peers' samples were not recorded, so the test assumes them.

| Option | Verdict |
|---|---|
| Count nodes on probation for the limit of slow nodes | Not built: a second node with a failing disk would keep its groups for 10 minutes |
| A higher bound than 15 ms for the common delay | Not built: in several samples only the commit or only the round trip was long |
| An allowance by the node's own run share | Not built: on a host that is busy as a whole, it would hide 50 ms of network delay |
| The allowance beside idle peers too | Not built: there the move helps, and probation already prevents a quick return |

A node whose peers have as much steal as it has gets no allowance. A verdict is then still possible, and so is a second one during the first node's probation.
