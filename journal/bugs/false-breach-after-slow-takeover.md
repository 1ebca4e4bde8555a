# A slow takeover reported false breaches of the loss window

**Found by** a run of the whole fleet, whose disks stalled for seconds.

**How it showed.** After a takeover from a node with a slow disk, the new owners logged "the lag exceeds the loss window" for 40 to 50 groups at once, with lags of 5.3 to 8.7 s.

**Wrong guess.** That the lag counted writes which were stuck in the stalled disk. In both incidents, nearly all lags began within 0.4 s of each other, about when the drain ended and the seals were sent, and not when the disk had stalled. So these were the writes that were in flight at the seal.

**Causes.** The simulation shows two. In neither does an answered write stay in one region for 5 s.

1. The sealed mirror offers its tail after 0.3 s, and a follower stores it. The new owner knew only what the last seal had found, which was earlier. If the recovery took 5 s more, as it did behind a [saturated controller](scrapes-saturate-the-controller.md), the new owner counted a breach before any follower had answered it. This fits the fleet's times. Its logs do not record the offers, so they cannot prove that the tails arrived there.
2. An owner with a stalled disk requests no lease, and so hears of no seal. The controller fenced it only to shorten the wait for a lease. Once that had expired, the owner sent its final reply mark only with the next record. Until then, the new owner counted the unanswered writes from their arrival.

**Fixes.**

1. The node that offers a tail keeps the end and the time of each follower's reply. As the new owner, it counts a part as delivered if that reply came within 5 s of the part's oldest acknowledgement. A later reply still counts as a breach. A sealed follower now also reports a partly stored tail, since the writes without a reply are fetched seconds later.
2. The controller also fences an owner whose lease has expired, and does not wait for the answer.

**Cost.** Up to 30 replies of 16 bytes for each group, and one more call for each batch of promotions. A follower of 77829a80 reports only whole tails, so the lag can still be overstated during an upgrade. So it can if the old owner does not answer the controller.

**Tests.** `test/simulation/stalled_owner_test.go`. Three tests fail without their part of the fix, with lags of 5.2 to 10.8 s. `TestSlowTakeoverCountsABreachForALateTail` fails if a late reply counts as timely.
