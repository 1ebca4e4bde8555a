# A paused server closed its healthy clients

**Found by** a guest that ran `attach` under memory pressure. XFS shut down after `request is incomplete after 30s`.

**Cause.** The timeouts were deadlines of the socket, which also pass while the process is stopped. The same held for a batch of replies,
the handshake, the wait for a probe's acknowledgement, and the wait for the client's close.

**Options.** Checking the kernel's queues at the expiry covers only a client that could finish its transfer during the pause. One that waited
for the server's window, or for a reply in the handshake, has sent nothing yet.

**Fix.** The transfer timeouts count the server's scans, of which a pause of any length is one. A scan does not count while the kernel holds unread input,
or no output, because the polling loop may be stalled alone. The other timeouts use `clock.WithRunningTimeout`, which sleeps in ten steps.

**Test.** `TestPauseOfTheServerExpiresNoTimeoutOfItsClients` stops a server process during handshakes, writes and reads.
