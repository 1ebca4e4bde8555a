# The requests behind a probed write skipped the prepayment

**Found by** repeating the test of a [killed fio](closed-clients-skip-prepayment.md) after an attempt to fix it.

**How it showed.** Another client's write still took 1.6 to 7.0 s in 11 of 12 runs. A slow disk was the first guess, but those runs were on tmpfs.

**Cause.** The proxy counted only the requests that it had submitted to its device. While a client's write waited for a probe, each request behind it saw a short queue, and took memory without a prepayment.

**Fix.** The cost of a client's requests that wait for the write order counts too. Together with that attempt, the write took at most 0.42 s in 12 runs.
The attempt was undone, so a killed client's writes skip the prepayment again, and the write takes 6 to 16 s in four runs. This fix still applies to open clients.

**Test.** `TestRequestsBehindProbedWriteArePrepaid` fails without the fix.
