# An admitted write waited without end for full followers

**Found by** a review of the journal.

**Symptom.** Both followers filled up between a write's admission and its arrival. It had no reply after two minutes, and blocked the group's later trims.

**Causes.** Each owner admitted as much as a follower's whole free space, on which other owners counted too. A full follower used its margin only for acknowledged records.

**Fix.**
- Beyond its node's share of a follower's free space and reserve, a group has one write or 64 KiB in flight.
- An admitted record enters the margin once the follower has reported no reserve for 3 s. Acknowledged records have been stored by then.
- If the margin is gone too, the owner closes the volume's connections 30 s after the request.

**Cost.** Less log is in flight to a nearly full follower. The closing also ends the volume's other connections.

**What remains.** Neither reply is right for a record that no other region can store. Success would break the loss window. After an error the write must never be readable,
but it is durable on the owner, and every recovery keeps it. A client that resends, as `attach` does, therefore stays paused until a follower has space.
So does a restarted owner, whose fork is unconfirmed. Ending the device instead would turn a pause into the loss of the guest's disk.

**Tests.** `TestAdmittedWriteEndsWhenBothFollowersFillUp` fails without the second rule, and `TestWriteThatNoFollowerCanStoreEndsItsConnection` without the third.
`TestGroupHasOneWriteInFlightBeyondItsNodesShare` fails without the first. `TestResentWriteEndsWhileNoFollowerCanStoreIt` is expected to fail.

## Later writes got no refusal

**Found by** an independent test of full nodes, as two leads: a trim that waited 10 s, and writes without a sequence that the 30 s timeout ignores.

**Cause.** The unstorable log counted toward its link's limit. Beyond 1.5 MiB, later requests waited for the link, so they got neither `ENOSPC` nor a closed connection. Only light groups were exempt.

**Fix.** A log that waits for space does not count on the link. `TestUnstorableLogDelaysNoRefusalAndNoOtherGroup` fails without that.

A trim of the same group still waits. Its sequence follows the unstorable record, and a follower that freed the blocks first would hold no prefix of the log. A trim of another group goes ahead.
`TestTrimIsAnsweredBehindAnUnstorableWriteOfItsGroup` is expected to fail.
