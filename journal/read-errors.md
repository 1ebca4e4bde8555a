# A failed read is not corruption

## Problem
A review found that one EIO on an index page made the node replace an intact store, and that a second replacement
deleted the first saved store. `TestOneFaultyReadHasNoEffect` then made each of the 57 reads of a recovery, client
reads, a collection and a scrub faulty in turn: EIO, zeros, or flipped bits. 118 of the 171 cases failed.

| Result of one faulty read | Cases |
|---|---|
| `ErrCorrupt`, so the store was replaced | 48 |
| The scrub reported a corrupt block: its own read was faulty, or collection had copied a faulty read over good data | 40 |
| A client read reported a corrupt block | 14 |
| The log was cut at a good header, with `HasLostData` | 8 |
| Acknowledged data was missing after recovery, without `HasLostData` | 8 |

Only the first row was in the review. All 171 pass now.

## Decision
- **One function concludes that bytes are invalid.** `repeatRead` needs three identical invalid reads in a row, out of
  at most six. Errors or differing bytes give `ErrUnreadable`. With only three attempts, one faulty read at the true
  end of the log would fail the start.
- **The node confirms after 1 s**, through a new descriptor. The store has no clock, so its own attempts can all fall
  within one fault.
- **Data that passes its checksum and violates an invariant is `ErrInconsistent`.** A bug would run on every replica,
  and replacing each would discard every copy. An accounting error panics. A missing segment file is in this class too.
- **Collection verifies what it copies.** It has no checksum when it reads, because the bitmap saves the lookup. It
  compares in `installCopies`, which looks the block up anyway, and repeats mismatches in the next step.
- **Saved stores are never deleted**, and the new store's capacity is limited to the free space.

## Options rejected, by reasoning only
- Exit at once on a lasting EIO. systemd restarts the node within 1 s, so it could keep its volumes and fail at the same
  page without end. It stays offline for twice `node_timeout` first.
- Replace the store at the second `ErrCorrupt` after reopening. A page that only the scrub reads might not be met again
  for a whole pass.
- Copy an unreadable block as zeros, as before. That destroys data that may be intact. The segment now stays allocated,
  and more than four such segments end the process, so a burst of errors cannot use up the space.
- Delete a saved store once the volumes are protected. It can still hold the lost writes of a failover report.

## Cost
`BenchmarkCollection/live=75/uniform`, 512 MiB on the memory filesystem, `GOMAXPROCS=2`, 32 cores at a load average
near 58, alternating: 4.44, 4.21 and 3.97 s before; 3.99, 4.33 and 4.62 s after. The noise exceeds the difference.
The counts of reads and bytes are identical.

## What is left
- Three identical wrong reads of the log's end during a start still look like a torn write.
- A wrong read during the collection of an index segment skips its pages. Nothing is lost, but the segment stays
  allocated until those pages are rewritten or the node restarts.
