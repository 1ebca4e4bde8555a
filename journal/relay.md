# Bounding the recovery time

## Problem
An independent check cut east from west, wrote 3 GiB, limited the link from north to west to 25 MB/s and killed east.
Recovery took 140 to 287 s, and two minutes are promised. The witness in north had everything since the cut, and nothing limited that.
The [prefetch](recovery-time.md) began only when the owner fell silent, and the seal discarded its progress. Each node also answered
a fetch only once all of its groups were finished.

## Options
| Option | Verdict |
|---|---|
| The new owner serves at once, and reads missing blocks from the witness | Not built. It is the only option that survives any fall of bandwidth, but it puts holes into the owner's reads, snapshots and backfills. |
| Promote the witness | It would have to fetch the whole volume. That is still done if its log starts at sequence 0. |
| The witness forwards records on a log stream | Not built. A witness has confirmed writes only as versions, so a returning standby needs a scan anyway. |
| Run the prefetch all the time | Its scan fails once the witness's horizon rises, which every write causes. |
| **Rounds: the witness pins its horizon, and the standby scans up to the pin** | Chosen. It is the code of a recovery's fetch, and a block that is overwritten within a round crosses the link once. |

The prefetch stopped the owner's stream, and the stream ended the prefetch. Neither is needed: inserted versions commute with the stream,
and a fetched record is dropped if the replica's end has moved. So the relay can also take over from a backfill that is much slower.
A backfill, the relay and a recovery's fetch now continue each other's cursor.

## The throttle
With a backlog of T seconds at the relay's measured rate R, the writers get R × (20 / T − 1), between R / 4 and 16 R. The backlog settles
at about 10 s. That is far below the design's 60 s, because the link can slow down afterwards, as it does in the scenario.
A backlog above 16 s shrinks at three quarters of R. Stopping the writers would make that only a third faster.

Each group always gets an equal share, and heavy groups take the rest. Each group may overdraw its share by one write.

## Measurements
`go test ./test/e2e -run TestRecoveryTimeIsBounded -targets`: one node in each region, one volume, 3 GiB of random data in writes of 1 MiB,
round trips of 40 to 80 ms, empty stores on tmpfs. A shared 32-core virtual machine had a load average of 30 to 55. Each row is one run.

| Link from north to west | Version | Writes took | Witness held | Estimate | Recovery |
|---|---|---|---|---|---|
| Falls to 25 MB/s after the writes | First: target 15 s, no pipelining | 31.5 s | 2,358 MiB | 22.5 s | 74.1 s |
| | Final | 28.1 s | 2,242 MiB | 21.3 s | **68.1 s** |
| 25 MB/s from the start | First | 177.9 s | 405 MiB | 24.4 s | 14.6 s |
| | Final | 179.9 s | 317 MiB | 18.2 s | **11.2 s** |

The first two estimates were read before the link slowed down. The changes between the versions were not measured separately.
At the test's default size, 256 MiB and a fall to 2 MB/s, the code before the relay had not recovered after 120 s. The first version took 21.3 s.

The simulation has 48 volumes on a relay link of 50 KB/s, and four seeds:

| Scenario | Before | Recovery | Estimate |
|---|---|---|---|
| The link is slow from the start | Over 70 s | 11.5 to 32.4 s | 21.5 to 38.4 s |
| The standby returns 126 s behind, and the owner dies 115 s later under load | Not measured | 47.2 to 52.6 s | 55.5 to 57.0 s |

## Wrong guesses
- I expected an unlimited relay link to keep the witness nearly empty. One group has one request of at most 16 MiB in flight,
  and about 1 s passes between rounds, so a writer at 115 MB/s outran it. On the slow link, the writer gets 18 of the 25 MB/s.
- The pin first expired 20 s after the last offer. A sealed witness sends none, so groups that waited in the fetch queue lost their
  progress, and one seed exceeded 70 s. A sealed witness now keeps the pin.
- Sending small requests first did not make them finish first. With 64 MiB in flight the source read all groups at once, and answered
  in any order. The window now starts at 256 KiB and follows the measured rate.

## After a long outage of the standby
A volume was `protected` as soon as its standby answered again, whatever the backlog. In the simulation, such volumes were not
promoted within 120 s. Two designs would bound that case, and neither was built. Slowing the writers while the standby is down stops
them once the backlog is full, which turns a follower's outage into the volume's. Serving during the fetch is the first option above.

So the state now carries the bound: a volume is `protected` only while its fetch is estimated at 60 s or less.

That needs an estimate that is not too low. While the owner's backfill is fast enough, nothing measures the relay link, and the
estimate assumed 10 MB/s. On a link of 0.5 MB/s it was 10.6 s, and recovery took 14.4 s. It now assumes that documented minimum,
and gives 22.1 s. Measuring with a short relay was rejected, since it would send blocks twice after each reboot.
The price is a pessimistic estimate during an outage: the alert needs 40 MB for a pair of nodes instead of 800 MB, still for two minutes.

## What remains
- A saturated relay whose link then falls to less than about a tenth exceeds two minutes. The estimate follows within seconds.
- A standby that was down starts with whatever was written meanwhile. The state `degraded`, the estimate and its alert show that until it has caught up.
- A retired witness relays its ranges, but the estimate and the throttle count only those of the present witness.
- The relay was not measured with the fleet's 4,000 volumes.

## The resulting rules at e91757d

### Ranges and backfill

A replica holds ranges of sequences. For a range (start, end] it has the newest version, as of `end`, of each block written in it. A complete replica is the range (0, end]. Ranges from several replicas combine when each starts at or before the end of the previous ones.

A follower that lacks history starts a new range at `confirmed` and gets the live log at once. A standby then fills the hole from the owner's index (`transfer/backfill.go`), which costs what changed, not the volume's size. It stores its cursor, so it resumes after a crash. `backfill_rate` limits it, and while the log queues on the same link it gets a quarter of the log's rate. Meanwhile the witness keeps the range that covers the hole, and receives nothing more unless it has the only complete remote copy. The hole closes once the standby also holds everything that was written during the scan. The witness then drops its range. First copy, catch-up, resynchronization and the rebuild of a lost disk are all this mechanism.

A corrupt block without a good copy travels as a placeholder that keeps its checksum, so the group stays protected, and a copy that appears later still repairs it (`transfer/repair.go`). While a replica that may have one is silent, the transfer first waits up to 30 s.

### The relay

What only the witness holds is the **relay's backlog**. The standby must fetch it before a promotion, so the relay keeps it small.

1. Twice a second, the witness offers its ranges to the standby (`relay_witness.go`). It pins the offered state, so later writes do not disturb the transfer.
2. The standby fetches them, unless the owner supplies it (`relay_standby.go`). The owner does while its log arrives, or, if there is a hole, while its backfill reaches half of the relay's rate or half of `backfill_rate`. `backfill_rate` does not limit the relay, but live log on the same link has priority.
3. The standby reports what it holds durably, and the rate that it has measured. The witness drops that data, and offers the next state.
4. The witness tells the owners the backlog and the rate (`relay_owner.go`). They slow the writers so that the backlog settles at about 10 s (`backlog_throttle.go`). Each group gets at least an equal share.

Behind a much larger backlog, writers get a quarter of the relay's rate. A standby that the witness has not heard for 3 s, or that is full, slows nobody.

The relay needs no controller and decides nothing, since it carries the same epoch's log. A seal ends it, and the recovery's fetch continues at its cursor.
