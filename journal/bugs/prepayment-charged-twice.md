# A prepayment expires while its request waits for memory

**Found by** an independent test of the fix for [saved prepayments](closed-clients-prepayment-blocks-volume.md), which had caused it.

**How it showed.** Stalled clients held a host's memory for 21 s. A write of 16 MiB at 2 MiB/s took 29.2 s, and 21.4 s before that fix.

**Cause.** The node discards the prepayment after 10 s. The write then waits for the limit again, and holds the host's memory meanwhile.

**Failed attempt** (582f195, undone). A request could use one expired prepayment that the limits had delayed, and the write took 21.4 s. If several clients of one volume waited that long, all but one were still charged twice.
An independent test of the attempt [saved one prepayment on each of 16 connections](saved-prepayments-exceed-limit.md), and read 512 MiB in under 1 s at a limit of 64 MiB/s.

**Open.** The write takes 29.2 s again. Each of its figures is from one run on a local cluster. The node cannot tell a late request from one whose client has saved the prepayment for a burst.

**Test.** `TestLateRequestIsChargedOnce` is marked as expected to fail. It delays the write by withholding its payload.
