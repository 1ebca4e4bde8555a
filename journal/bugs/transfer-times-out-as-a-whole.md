# A transfer timed out as a whole

**Found by** independent tests of the protocol, of the core under load, of backups and of replicas.

**How it showed.** On links of 0.6 to 1.5 MB/s, a failover never ended if it had to fetch one write of 32 MiB, or to seal 60 groups whose records had 25 KB each. `failover export` failed on a lost write of 32 MiB at up to 7 MB/s. Sixteen such writes overflowed a source's send queue, and promotions failed.

**Cause.** Only a whole message counted as progress. After its timeout, the message was sent again from its first byte. A reply also has at least one whole record, whatever size the reader requests.

**Fix.**
- A read between nodes makes progress with each chunk that arrives (`transfer/source_client.go`). A recovery keeps the records that a relay was receiving when the seal ended it.
- A source waits while its session has 128 MiB to send. It then reads the records again, so that waiting takes no memory.
- Every call of a controller to a node, and every hedged call of a client, times out after a period without 16 KiB of progress (`network/progress.go`). Socket buffers and forwarding controllers hide progress from a caller, so servers report it with `102 Processing`.
- A page of lost writes with data goes to a second controller only after the first has failed.

**Cost.** An attempt that makes progress can outlast `--retry-timeout`. A server of the previous release reports no progress, so a large request to it has the old timeout.

**Measured,** one run each on a shared machine:

| Case | Before | After |
|---|---|---|
| Takeover behind 32 MiB at 1.3 MB/s | Never | 57 s |
| Failover behind 32 MiB at 1.5 MB/s | Never | 27 s |
| Failover of 3,840 volumes with large records at 0.6 MB/s | Never | 26 s |
| Restart of their only node | A failover | Served after 15 s |
| Export of 32 MiB at 2 MB/s | Failed | 37 s |
| Promotion of 24 volumes behind 32 MiB each | 16 to 19 failed | None failed |

**Tests.** `transfer/slow_link_test.go`, `transport/progress_test.go`, `network/progress_test.go` and `client/slow_response_test.go`.

**A copy of lost writes** began by deleting what the previous attempt had stored. With a reset every 8 s, a copy that needs 16 s of the link was unfinished after 96 s. It now continues after the stored records, also after a restart. That alone failed the test, since its first request of 256 KiB took a whole session. The requests of each attempt therefore double from 64 KiB. `TestArchiveCopyResumesAcrossSessionResets` shows it.

Later fixes cover [a record in a broken session](large-record-starts-again.md) and [a slow assignment](slow-assignment-fails-region.md).
