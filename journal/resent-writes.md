# Resent writes

## The problem

`attach` and the Go client resend their unanswered requests on a new connection. The session option
closed the old connection first, so a queued or late request could not follow its copy. But a write
that already had a sequence got a second one.

`TestWritesThatAttachResendsTakeEffectOnce` keeps up to 64 writes of increasing versions in flight to
one block, through an owner restart, a lost disk and a switchover. Before the fix, its reader saw the
version decrease three times (608 to 605, 1,563 to 1,558, 2,762 to 2,740), and 3,858 writes took 3,966
sequences. A fork between the two copies of a write would list it as lost, although it survived.

## What a solution needs

- The new owner must know which writes its log has. The client cannot know: the reply is what was lost.
- It must know their sequences too, since the client's list of lost writes compares them with a fork.
- A replica may have those writes only as block versions, after a fold, a backfill or a fetch.
- Each write request takes exactly one sequence, which scripts depend on.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| The client never has overlapping writes in flight | Two clients still produce A, B, A, and the report still names a write that survived. |
| The client reads the range back, or the owner compares checksums | Wrong once another write has overwritten the range. |
| The owner announces a sequence before it commits | The announcement can be lost like the reply. Waiting for the client adds a round trip to each write. |
| Cut the unanswered writes at each new epoch | The owner does not know which replies arrived, and a reader may have seen the write. |
| Marker records that name the session | Each takes a sequence, and interleaved clients need one for each write. |
| Search the tail, and hold the horizon until the client has its reply | A dead client holds the horizon, or a timeout makes a slow client wrong. |
| A table in the replica's opaque metadata | No new store format. But any commit may end between a record and the next save, so the whole metadata would be written with every write. |
| The highest write number of each session | Constant size, but it gives no sequence. And if write 5 got ENOSPC, trim 6 succeeded and both replies were lost, it acknowledges write 5. |
| **A receipt for each write whose reply the client may lack, derived from the log** | Chosen. |

## The design

Each record carries its origin: the session, the write's number, and the session's oldest unanswered
number. Appending it adds one receipt and drops the session's receipts below that number. A client that
writes one block at a time therefore has one receipt. The table is part of the replica, beside its
ranges, and the index knows nothing of it. A cut removes the receipts above the new end. The last reply
of a scan carries those of its hole. A mirror needs nothing of its own, since it holds whole records.

The table is bounded by evicting sessions, never by time. Eviction must not bring the fault back
silently, so the table keeps the highest sequence that it has evicted. A reconnecting client states a
lower bound for the sequences of its unanswered writes, and is refused if the two overlap. Its own last
reply is too old a bound for an idle client, so it also uses the confirmed sequence that it polls.

The client's window of 2,048 writes keeps one device from evicting the others. Without it, the socket
buffers alone would limit the replies that can be lost.

## What the tests found

- The first version answered from a receipt after the writes in the log, if both waited for the same
  lease. A client could then see write 11 acknowledged before write 3. Held replies now go first.
- Two mutations survived the 300 fixed seeds: a cut that keeps its receipts, and records fetched into
  a hole without theirs. Each now has a scenario. The first scenario for the fetch missed that path,
  because a delayed horizon reached the witness before the seal.
- 12,000 seeds from 700,000 on passed, each with two resending clients.

## Cost

`BenchmarkAddWrite`, over 4,000 tables, took 63 ns at queue depth 1 and 101 ns at depth 32 (one run).
A store does that twice for each record, for its current and its applied state. An origin is about
14 bytes on disk and 17 on the wire, by calculation. A write of a plain NBD client has none, but every
tail record takes 24 more bytes of memory.

fio wrote 49,152 random 4 KiB blocks at depth 32 through `attach`, in a closed loop, to an empty local
cluster on tmpfs with the default round trips. Other programs saturated the 32-core AMD EPYC machine,
so the runs, which alternated, exclude only a large cost.

| | Writes/s | CPU of all six nodes, µs a write | CPU of `attach`, µs a write |
|---|---|---|---|
| d70e919 | 12,026; 14,148; 14,392 | 93; 91; 88 | 20; 21; 21 |
| With receipts | 11,826; 17,873; 14,976 | 110; 80; 95 | 20; 20; 23 |

## Compatibility

The NBD option and the protobuf fields are additive. The same fio run passed with the new `attach` on
a cluster of d70e919, and the reverse. A node of d70e919 drops origins, so a write that passed through
one can still take effect twice. The store's format is version 2, in which all data of version 1 is valid.
