# What the fixes of lost data cost on the main job

## Question

The fixes since 77829a80 add work near the write path: an owner reports its held replies to the mirror, leases carry the proof for an eviction, and a node frees overwritten blocks earlier. Does the database mix slow down?

## Method

`RATES="100000 saturated" TMPDIR=/dev/shm scripts/benchmark mix`, with 77829a80 and 47156c9d in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores.
That is 4,000 volumes on six nodes with their stores on tmpfs, 52% full, for 10 s from idle, without `guaranteed_bandwidth`, and with every read verified. Round trips are 40, 60 and 80 ms.

## Result

| Each run | 77829a80 | 47156c9d |
|---|---|---|
| At 100,000 blocks/s: commit p50, ms | 2.06, 2.17, 2.11 | 1.98, 2.13, 2.02 |
| Commit p99, ms | 276, 428, 360 | 315, 350, 307 |
| Server CPU for a block, µs | 108, 105, 106 | 102, 106, 102 |
| Writes that waited for another region, % | 3.7, 4.7, 4.2 | 3.9, 3.9, 3.9 |
| Saturated: 1,000 blocks/s | 175, 193, 194 | 201, 183, 202 |
| Server CPU for a block, µs | 88, 83, 81 | 84, 84, 81 |
| CPU steal, % | 6.8, 5.8, 3.0 | 0.5, 7.8, 0.9 |

No cost shows. The saturated rate follows the steal, so the two higher runs are no gain either.

These stores are below 84%, where the earlier freeing starts, so its index writes are not measured. [A lossy link and a move](loss-window-worst-cases.md) do show a cost.

## Failback

In the placement model (`TestFleetStaysEvenThroughFailoverAndFailback`), the failback of 1,332 volumes takes 48.5 s of virtual time, against 39 s at 77829a80. The longest pause is 340 ms, against 350 ms.
The drain before each move is the likely cause. It was not isolated.
