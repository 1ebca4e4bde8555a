# A paused owner acknowledged writes after the failover

**Found by** an independent test of the core under load.

**Symptom.** In 2 of 16 pauses of a region, the old owner sent 7 and 24 acknowledgements after the new owner had begun to serve.

**Cause.** The engine checked the lease once for a whole step of its loop. The replies then waited in the NBD server's queue, which sent them even after the fence.

**Fix.** Each acknowledgement carries its owner's lease, and the server checks it with a fresh clock reading before each write to the socket. Without a lease the batch waits.
After a fence it is discarded. A read needs no second check: its data was current between its request and its reply.

**Cost.** One clock reading for each batch of replies. A client that has left its replies unread until 3 s after a handover loses them, and resends the writes.

**What remains.** A process can be paused between that check and the system call. No check closes that gap, and a client cannot tell it from a reply that the network delayed.
Take two histories that are equal until the owner enters that system call. In one the reply leaves at once, and in the other the machine is paused for a time T.
The owner executes no instruction in between, so it cannot act differently. The survivors see a silent owner in both, so they write the same report,
and T can exceed any bound in it. A deadline in the owner's kernel would only move the gap behind that check. A report can thus bound only when an
acknowledged write was sent, and the documents now say that. If the write is lost, the report lists it.
An owner whose clock is stopped sees the same events as one for which no time has passed, so it must also answer. Only a round trip to another region for each reply would prevent that.

**Tests.** `TestAcknowledgementIsSentOnlyUnderItsLease` and `TestLeaseOfAReplyIsRenewedOnlyUntilTheFence` fail without the fix. `TestNoAcknowledgementFollowsAPauseAfterTheLastLeaseCheck` is expected to fail.
The original script saw no late reply in 14 pauses, which alone shows little.
