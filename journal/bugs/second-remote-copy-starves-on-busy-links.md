# A second remote copy starved on busy links

**Found by** an independent test of repair.

**How it showed.** A volume with two remote copies wrote 0.4 MB/s while its neighbours saturated both links of 3 MB/s. It was `degraded` in every sample.

**Cause.** A witness's log is a duplicate that waits while its link is busy with standbys' writes. That protects the loss window when a hedge suddenly doubles the traffic. The rule also covered a full witness, whose log is regular load, and a saturated link is always busy.

The opposite error was there too. A volume's replies needed only its standby's budget, while its exposed log also counted on the witness's link. A heavy volume could so keep that link's budget used up, and a neighbour whose standby was there got 5% of the writes.

**Fix.** A full witness waits only while a standby's write to its region is 1 s late. An early reply needs room in the witness's budget too, if that peer also receives a standby's log. A confirmed write needs none, so a slow witness still stops no writer.

**Options.** Simulated with links of 1 to 16 MB/s, queue depths of 4 and 64, and neighbours with one or two remote copies. Each run ended with a fall to a sixteenth, or to 0.5 MB/s.

| A full witness waits | Runs of 16 with a degraded volume | Worst lag after the fall |
|---|---|---|
| While the link is busy (before) | 10 | 3.5 s |
| Never | 0 | 3.5 s |
| From a lag of 1 s (chosen, since it still yields in a deeper fall) | 0 | 3.5 s |
| The same, or once a batch is 0.4 s old | 1 | 3.5 s |

The first rule alone made the opposite error worse. On links of 8 MB/s, the neighbour got 56 to 85 writes in 6 s before, 31 to 52 with that rule, and 366 to 520 with both.

**Cost.** The neighbours give the second copy its share: 13% of a link in the first case. While the witness's budget is used up, a write of its volume takes a round trip to the standby.
A volume that writes more than its share of the witness's link is still `degraded`, as on a slow link.

**Tests.** Those of `second_copy_bandwidth_test.go`.
