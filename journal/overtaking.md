# Small writes beside a volume's bulk writes

## Problem
Writes are acknowledged in sequence order. A small write behind a large one that waits for the budget therefore waits too. At 40 ms, 5 MiB/s of 1 MiB writes raised the p99 of the same volume's 8 KiB writes from 2 to 47 ms.

## Two causes
1. **The order.** A bulk write that would wait now stays without a sequence for up to 100 ms. Small and FUA writes of its connection overtake it if they share no block with it. Any other write ends the hold, so it waits no longer than before. A write that fits in no budget is not held.
2. **The headroom.** A group leaves up to a third of the minimum budget to the others, in proportion to its other unconfirmed writes. After an acknowledged write of 1 MiB, the group's next 8 KiB therefore had a smaller budget than that write had had, and waited for its confirmation. One such write no longer counts for a small one.

The wrong guess was that the order is the main cause.

## Result
fio on one connection for 5 s from idle: 400 writes/s of 8 KiB, of which 1% or 3% have 1 MiB instead. Four cores of a busy machine, stores on tmpfs. A cell is the share of the small writes that took over 20 ms, in three alternating runs.

| Version | 40 ms, 1% | 40 ms, 3% | 80 ms, 1% | 80 ms, 3% |
|---|---|---|---|---|
| Neither | 1.0, 0.9, 0.9 | 1.2, 2.1, 1.9 | 1.8, 3.0, 1.8 | 16, 14, 14 |
| Overtaking alone | 1.5, 0.4, 0.9 | 0.9, 1.4, 2.0 | 1.0, 1.3, 2.9 | 8.5, 15, 9.9 |
| The headroom alone, one run | 0.1 | 2.1 | 3.8 | 14 |
| **Both** | 0.2, 0.1, 0.1 | 0.9, 1.3, 1.9 | 3.7, 2.9, 2.6 | 14, 17, 9.7 |

The headroom fixes the reported case: p99 is 2 to 3 ms. **Overtaking gains little here, and nothing measurable on the database mix.** At these rates the small writes in flight and one more MiB already exceed the budget. The held write then finds no room within 100 ms, and blocks its group for a round trip after all. Overtaking helps when other groups fill the budget briefly, as its simulation test shows. Only a [larger budget](guaranteed-bandwidth.md) removes the other waits.
