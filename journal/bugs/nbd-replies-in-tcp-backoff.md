# A node's replies could wait for minutes in TCP's backoff

**Found by** a run on separate machines, in which a connection stalled for 103 s. The [first fix](../loss-window-on-real-tcp.md) covered only dialed connections.

**Cause.** An accepted NBD connection had the kernel's maximum retransmission timeout of 120 s.

**Fix.** The NBD listener sets `TCP_RTO_MAX_MS` to 3 s, which its connections inherit. With 1 s, the kernel would end a silent connection after about 15 s.

**Cost.** By the kernel's formula, a connection whose replies get no acknowledgement now ends after 39 s instead of 15 minutes. An idle one already ended after 20 s.

**What remains.** The option needs Linux 6.15. The server cannot limit the backoff of a stock client's own requests; `attach` does.

**Test.** `TestAcceptedNBDConnectionLimitsTheRetransmissionTimeout` reads 120,000 ms without the fix. The stall itself was not reproduced.
