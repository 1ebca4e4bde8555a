# A prepayment expired while its request waited for memory

**Found by** an independent test of the fix for [saved prepayments](bug-closed-clients-prepayment-blocks-volume.md), which had caused it.

**How it showed.** Stalled clients held a host's memory for 21 s. A write of 16 MiB at 2 MiB/s took 29.2 s, and 21.4 s before that fix.

**Cause.** The node discarded the prepayment after 10 s. The write then waited for the limit again, and held the host's memory meanwhile.

**Fix** (`usePrepayment`). A request can use one expired prepayment that the limits had delayed. The other expired ones are then discarded.
One that was admitted at once, as without a limit, still expires. The write takes 21.4 s again. Each figure is from one run on a local cluster.

**Cost.** A client that sends the private command can save one paid request on each connection for any time.

**Test.** `TestOneDelayedPrepaymentOutlastsItsLifetime`.

**Open.** If several clients of one volume wait that long, all but one are charged twice. `TestLateRequestsOfSeveralClientsAreChargedOnce` is marked as expected to fail.
The node cannot tell them from a client that saves eight prepayments for a burst. The host could start no prepayment while a prepaid request waits,
but the volume's small requests would then wait for the memory of a large one.
