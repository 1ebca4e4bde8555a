# Two commits in flight, with one sync each

## Problem
With syncs of 1 ms, the median commit took 5.0 ms. A write waited 1.4 ms for the running commit and 2.7 for its own, because a commit above 64 KiB needs two syncs in sequence: its frame, and then the log mark ([frame-copy.md](frame-copy.md)).
An emulation without recovery and without the additional writes had reached 2.6 ms.

**Both changes are kept. The target of 2.5 ms is missed:** the median was 2.8 to 3.2 ms, against 7.5 to 11.8 in the same runs.

## Method
`scripts/measure-commits` ran on an otherwise idle 32-core virtual machine. Two owners mirror each other, with 667 volumes and stores of 2 GiB that hold 700 MiB. The load is the database mix at 25,000 blocks/s, with a guaranteed bandwidth and without TLS.
Each figure is one run of 3 s after 2 s of warm-up, and the variants alternated. The stores had been written for only 2 to 3 s, so **they may still have been growing, and were far from 70% full**.

Syncs of 1 ms are emulated: a temporary patch delayed each sync and durable write on tmpfs, and let the delays overlap. Its switches also selected the variants. The frames, copies and marks were really written.

## Each change by itself
| Syncs of 1 ms | p50, ms | p99, ms | Server µs a block | Disk bytes a block, in thousands |
|---|---|---|---|---|
| Neither | 11.8, 7.9, 7.5 | 36, 23, 21 | 166, 141, 141 | 13.2 |
| Two commits in flight | 7.5, 4.7, 5.2 | 32, 16, 19 | 165, 119, 144 | 14.3 to 15.5 |
| Frame copies up to 256 KiB | 4.2, 3.4, 3.6 | 16, 8.9, 8.6 | 135, 114, 119 | 19.6 to 21.2 |
| **Both** | 2.9, 2.8, 3.2 | 9.3, 10.4, 9.2 | 129, 124, 128 | 21.3 to 21.8 |
| Both, and `StartCommit` takes 1 MiB instead of 512 KiB | 3.0, 2.7, 2.9 | 14, 7.5, 7.9 | 136, 126, 136 | 21.4 to 21.8 |

The last row is within the noise, so that limit stays. The first row ran first in each round, and its excess over 5.0 ms was not traced. It may overstate the gain, and its CPU time says nothing about the cost.

An earlier series ran three clusters at once, and the host withheld 145 to 345 CPU seconds from each run. **Only its quietest rounds say anything.** They gave 5.0 to 5.2 ms for neither, 4.3 for two commits, 3.2 for the copies, and 2.35 to 2.5 for a prototype of the last row, at 132 to 136 µs a block instead of 107 to 112.

That series also modelled a disk that runs one flush at a time, as Linux does for a write-back cache. The median fell from 5.1, 5.7 and 5.0 ms to only 3.7, 4.0 and 3.6.

## A real disk
On ext4 on virtio, a durable write took 0.1 to 0.2 ms. Both owners shared the disk.

| | 0.5.0 | Both changes |
|---|---|---|
| The mix: p50, ms | 3.36, 2.16, 2.35 | 2.35, 2.04, 1.98 |
| p99, ms | 8.5, 4.9, 6.1 | 6.6, 5.1, 5.4 |
| Server µs a block | 142, 112, 129 | 145, 120, 121 |
| Disk bytes a block | 16,000 to 16,800 | 22,300 to 23,000 |
| Saturated: blocks/s | 90,500, 113,600, 104,900 | 94,800, 106,400, 99,000 |
| Server µs a block | 79, 61, 69 | 74, 65, 72 |
| Disk bytes a block | 15,100 to 15,200 | 15,200 |
| One volume at depth 512: writes/s | 61,100, 76,900, 73,500 | 63,100, 78,200, 70,600 |

Here only the copies pay. In the earlier series, which ran alone on this disk, the median was 2.46, 2.48 and 2.16 ms with neither change, 2.21, 1.94 and 1.84 with the copies, and 2.80, 2.56 and 2.22 with overlaps from commits of 0.8 ms on. So overlaps now need commits of 1 ms.

**Wrong guess: that one volume waits for its commits.** Its rate does not change, and its target of 150,000 stays missed. On four busy cores its commits had 500 KiB, and a callback then waited 0.5 ms for the loop. A commit at depth 1 takes the same path as before, and was not compared on an idle machine.

The script can also put ext4 on a loop device with delayed writes. Its preparation outlasted the series' timeout in five runs of six, so **no real disk with slow syncs has been compared**.

## Yielding at saturation
| Rule | Why |
|---|---|
| The second commit starts halfway through the first | Started at once, it would take one write and end right after the first. This was not measured |
| No overlap while a callback waits over 150 µs for the loop | On four cores that wait was 30 to 40 µs at a third of the saturated rate, 90 to 360 at two thirds, and 1,000 to 2,300 at saturation |
| No copy above 256 KiB, and no overlap above 512 KiB | Saturated commits are larger. With copies up to 512 KiB, saturated runs wrote 2 to 7% more bytes |
| No overlap and no copy above 64 KiB while garbage collection is behind | Throttled writers make small commits, whose copies would take the disk from collection. Only a unit test covers this |

Saturated on six cores with syncs of 1 ms, neither change gave 61,000, 79,900 and 70,400 blocks/s at 63, 52 and 59 µs. Both gave 60,800, 83,300 and 73,100 at 65, 49 and 56 µs.

## Recovery
A header used to prove that all earlier commits were durable. In store format 5, one flag says that the commit overlapped its predecessor, and so proves only those before that. Recovery verifies the data of the unproven commits, at most two, and drops everything from the first incomplete one.

- **A dropped later commit cannot return.** The continued log may reach its offset with its numbers, but has a new nonce. That rule existed, and now has a test for this case.
- **The copies need four slots.** A copy must outlast the write of the frame that proves its commit. With three, a power loss that tears both running commits, and one damaged block, lose an acknowledged commit silently.
- **A mark waits for all earlier frames,** and only one is written at a time.
- **The upgrade first writes a mark,** since it moves the slots. It happens in the first commit after the cluster has format 5, so until then a node can return to 0.5.0.

A commit that fills a segment still waits for the running ones and takes two syncs, and so does one above 512 KiB.

## The engine
Three values assumed one running commit:
- A receiver has one reply. If that belongs to the running commit, the receiver skips the overlapping one.
- A crash can now leave three values of an owner's stored reply limit, and each holds replies.
- The reported position omits a commit's own save of the peers' positions. Computed at the end of a commit, it would use the next one's save, and a restart could look like a restored disk. It is now computed at the start.

## Tests
`commit_pipeline_test.go` completes the writes in random orders. After each step it keeps, drops or tears each block in flight, with and without one damaged block.

The simulation used only blocking commits, so it had never written a frame copy. Every second random seed now has a disk whose writes overlap, and `-overlapping-disks` gives one to every seed and scenario.
With that flag 3,000 fresh seeds passed, of which 1,842 had two commits in flight, and 190 lost power with only the later one durable. So did 2,000 seeds with dense writes, with 25,020 overlaps and 576 such power losses.

One fixed seed then failed in the check of `ENOSPC`, which forgot that a full store stays full while nothing changes it. The check now also looks at a store when its process ends.
