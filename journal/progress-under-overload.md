# Progress under overload

## Problem
With every disk limited to 500 IOPS and an offered load of six times the cluster's rate, single volumes had no write acknowledged for 28 to 52 s. A guest's I/O timeout is usually 30 s. Nearly all of those waits had the stage `loss_window`, although the links were unlimited.

## Cause
A dump of each stalled owner showed the same state: its first unacknowledged record had 512 KiB or 1 MiB, and was sent in fragments.

- A follower needed about 1 s to confirm a batch. The window reads that delay as a queue, and shrinks to about 200 KiB, so the link carried 200 KB/s.
- Six streams shared that link in turns of 16 KiB. Each got 30 KB/s, and a write of 1 MiB needed 35 s.

The wrong guess was an unfair step. The turns were fair in bytes, and a volume makes progress only in whole writes.

## Options
Nine nodes on four cores and tmpfs, 150 volumes of the database mix, stores 70% full, `local slow --disk-iops 500`, 40 s at 30,000 offered blocks/s. Each row includes the ones above it.

| Version | Longest stall, s | Blocks/s |
|---|---|---|
| Before (one run had 60 s) | 36, 33, 28 | 4,690, 4,930, 4,240 |
| A group without a reply for 1 s gets three quarters of each batch for its first write, oldest group first, on the link that has less left to send | 14, 15 | 5,100, 4,950 |
| That write may exceed the window by 2 MiB while the follower's disk causes most of the delay and no write to its region is exposed. A confirmed write waits at most 2 s for a lagging standby | 7.7 | 5,070 |
| **Kept:** also beside exposed writes, while the region's backlog is below the minimum budget | 6.3, 5.7 | 4,400, 4,410 |

The follower reports how long it held each batch (`LogReply.hold_nanoseconds`). Without that signal the larger window would also apply to a link that lacks bandwidth. It would gain no rate there, and add 2 to 4 s of queue for the light volumes. That variant was not built.

## What remains
In the last run the longest stalls had the stage `disk_commit`: one commit of the owner took about 5 s. No order of admission shortens that.

A link that needs over 5 s for one write of each busy volume cannot serve each of them in that time either. Writes above 2 MiB keep their own order.
