# Reads outside the engine

## Problem
One volume stopped near 109,000 random reads/s on a machine with idle cores. The engine, which is serial, looked up every block in the index.
One more serial handler submitted, completed and verified all reads.

## Options
| Option | Verdict |
|---|---|
| The whole read on the connection's handler | Not built. The sequence to read at, the lease and the fair queue are the engine's state, and each would need a published copy |
| Four queues in turn, each with its own AIO context | The prototype: 229,000 reads/s. Not kept, since a light load would wake four handlers, and the disk's queue would be four times as deep |
| **One queue and one context with four handlers** | Chosen. Each further handler wakes only when another 32 items wait |

The engine still admits a read and checks the lease before the reply. The simulation's filesystem runs the lookup at once, so it stays deterministic.

## Gain
One volume of 128 MiB on tmpfs with a cached index, two connections, depth 384, and 3 s after 2 s of warm-up. All processes, the generator included, shared four cores of a busy AMD EPYC virtual machine.
The versions alternated. CPU times are from `perf`.

| | Before | After |
|---|---|---|
| Thousands of reads/s | 133, 205, 135 | 196, 205, 300 |
| The engine's µs a read | 5.3, 3.5, 5.4 | 1.5, 1.3, 0.9 |
| The node's µs a read | 14.7, 9.6, 13.9 | 10.9, 10.3, 7.1 |

The engine now has an eighth of the node's time, so the cores limit these runs. A third of what remains on the engine is reading the clock.

## Block status
QEMU sets `REQ_ONE`, and asks anew for every extent. The node listed up to 8,192 blocks for each request, and sent one extent.
It now asks the store for 16 blocks, and for eight times as many until the first extent ends within them. The same loop serves dirty bitmaps.
In one run each, `qemu-img convert` of 128 MiB in 12,842 extents took 29.3 s before and 6.5 s afterwards, with equal results.
A limit on the store's results was rejected, because the walk reads its 32 leaves before it produces the first result.
