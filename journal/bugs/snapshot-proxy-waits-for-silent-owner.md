# A snapshot's proxy refused a client while the owner was paused

**Found by** an independent test of the clients.

**Symptom.** `nbdcopy` connected just after the owner was paused, and failed after 9 s, although the mirror served after 4 s. The refusal blamed healthy controllers.

**Cause.** The relay watched for a new owner only after the handshake. The dial took the whole deadline, and the next lookup's error, from the expired context, replaced that of the dial.

**Fix.** The dial and each forwarded option end once the volume has moved, and the relay then repeats the handshake at the new owner. An expired dial keeps its own error.

**Test.** `TestRelayHandshakeLeavesSilentFormerServer` fails without the fix, for a missing greeting and for an unanswered option.

**Independent test.** With a paused owner, 20 of 43 connections failed before the fix and 0 of 43 after it. With a paused region, 13 of 69 still failed: their deadline of 9 s ended before the failover.

## Waiting for the failover

The relay also gave up at once if the owner was killed, since the controller then still listed the same URI. `OpenSnapshot` did the same.

**Fix.** Both repeat the lookup and the handshake every 250 ms, for the 2 minutes that a device waits. A refusal by policy or by TLS, and a snapshot that the controller does not list, still fail at once.
The proxy has one longer timeout for the whole handshake. A second timer for the client's share was not built, because a full server already closes its oldest handshake.

**Cost.** A tenant that is at its limit of connections waits for a free one, as a device does.

**Test.** `TestSnapshotConnectionsWaitForFailover` kills the region in one case, and pauses it in the other.
