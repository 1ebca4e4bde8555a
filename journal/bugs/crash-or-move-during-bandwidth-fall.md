# A crash or a move during a fall of the bandwidth exceeds the loss window

**Found by** two independent tests of 77829a80.

**How it showed.** The links fell to 1/14 or 1/15 of the load. The owner then crashed or was moved, and the region was lost 5.5 s after the fall. Between 2 and 22 writes that were older than 5 s were lost.

**Cause.** The budget needs up to 4.2 s of such a link, so any pause or duplicate above 0.8 s breaks the window. The mirror's offer began after 0.8 to 0.9 s, and its fetch idled for a round trip after each reply. A seal discarded the log in flight, which can be the whole budget. A new owner began at its own horizon. Records without a reply took the link from answered ones. The simulation exempted every write whose region had a later fault.

**Fix.** A live owner drains the log before its seal. The mirror offers at once, and the fetch is pipelined, outlasts the seal and the epoch, and takes the answered records first. A new owner starts at the follower's end. [loss-window-worst-cases.md](../loss-window-worst-cases.md) has the options and the sums.

**Test.** `TestLossWindowHoldsThroughEachInterruptionOfTheOwner`. Without the fix, 35 of its first 96 cases failed.

**Cost.** A move has one more call, and a takeover with inherited records up to one more round trip. [loss-window-worst-cases.md](../loss-window-worst-cases.md) has the measurements.
