# A node's replies could wait for minutes in TCP's backoff

**Found by** a run on separate machines, in which a connection stalled for 103 s. The [first fix](../loss-window-on-real-tcp.md) covered only dialed connections.

**Cause.** An accepted NBD connection had the kernel's maximum retransmission timeout of 120 s.

**Fix.** The NBD listener sets `TCP_RTO_MAX_MS` to 3 s, which its connections inherit. With 1 s, the kernel would end a silent connection after about 15 s.

**One timeout for outages.** With that option, the kernel ended a connection with unacknowledged replies after 39 s, and the cluster's keepalive ended an idle one after 20 s.
Before Linux 6.15 the backoff still reached 120 s. `TCP_USER_TIMEOUT` overrides all three, so nodes and proxies set it to 60 s.

| Timeout | Last retransmission before Linux 6.15 | Longest wait after an outage |
|---|---|---|
| 40 s | 25 s | 13 s |
| 60 s | 51 s | 26 s |
| 120 s | 102 s | 51 s |

The table is computed from an initial timeout of 0.2 s. The timeout also ends a client that keeps its window closed for 60 s.

**What remains.** The server cannot limit the backoff of a stock client's own requests; `attach` does.

**Test.** `TestAcceptedNBDConnectionLimitsTheRetransmissionTimeout` reads 120,000 ms without the fix. The stall itself was not reproduced.
