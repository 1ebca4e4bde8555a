# A broken session repeated its large record

**Found by** reading, after [the fix of the transfers' timeouts](transfer-times-out-as-a-whole.md).

**How it showed.** In a package test, a record of 8 MiB was unconfirmed after five sessions that carried 2 MiB each. On real processes, a write of 32 MiB at 2 MB/s was unanswered after six partitions that came 9 s apart. With the fix it ended after the first. Each was one run.

**Cause.** A follower freed the part of a record when its log session ended. A fetch's reply had the whole record in one message.

**Fix.**
- The log: the follower keeps the part. When the next session begins that record, the follower reports its prefix and the owner skips it (`replication/interrupted_records.go`). The owner never assumes a prefix, so a follower that has restarted, or runs the previous release, needs no special case.
- A recovery, the relay and a copy of lost writes read a record in pieces of 2 to 16 MiB. The next attempt continues after them, from any source (`transfer/record_pieces.go`).

**Cost.** A node keeps the parts for a minute. A source reads the whole record for each piece, and each piece takes a round trip.

**Tests.** `TestLogContinuesALargeRecordInTheNextSession` and `TestLargeRecordContinuesInTheNextSession` fail without the fix.

## The fifth record
The first fix kept four records of each kind, so a fifth used the link and was then discarded. Now a record that cannot be kept does not begin.

- The log: an interrupted record keeps its share of the follower's memory for large records, so every begun record is kept. That share counts only against the sender's region, and ends with the epoch. A new session continues its records before it begins others.
- A fetch: four records of a source continue at a time, and the others wait after their first piece. Waiting and failed ones keep 128 MiB together, the earliest first.

**Cost.** A follower can hold its 256 MiB for each of the two other regions. While one region's interrupted records fill that share, its other large writes go to the witness or wait, for a minute at most.

**Tests.** `TestLogContinuesALargeRecordBesideOtherInterruptedOnes`, `TestNextSessionContinuesItsLargeRecordBeforeItBeginsAnother` and `TestLargeRecordContinuesInTheNextSession`.
On real processes, eight writes of 4 MiB across repeated partitions took 41 s before and 43 s after the change, in one run each. That run probably never had five partial records.
