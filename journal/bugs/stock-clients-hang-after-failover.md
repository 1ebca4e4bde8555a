# Stock clients hung after a lossy failover

**Found by** a check of the packages with kernel clients.

**Symptom.** After `attach` had exited, the pending I/O of `nbd-client` hung until `nbd-client -d`, and QEMU failed only after its `reconnect-delay`.

## nbd-client

**Cause.** A device that is configured through netlink keeps its sent requests for a later socket, and has no timeout by default.
A `-timeout` would also fail the requests that wait through a lossless outage.

**Fix.** The runbook's command has `-nonetlink`, with which the end of the socket fails them. The device then gets its size just after the command returns.

**Test.** None in CI, which has no NBD driver. An emulated guest with Linux 6.1 wrote through both kinds of device, in one run. Both survived a pause of
`attach` of 40 s. After a lossy failover, the `-nonetlink` device failed its write when `attach` exited, and the other still hung 65 s later.

## QEMU

**Open.** QEMU retries after a refusal as after a failed connection, so only an error reply on an open export ends its wait. But the old name must be refused,
and an error reply would say that a pending write has no effect, although it may have survived. A shorter delay would fail the guest during a restart of `attach`.
`TestQemuFailsAtOnceAfterLossyFailover` is expected to fail: with a delay of 5 s, the read failed after 5.0 s.
