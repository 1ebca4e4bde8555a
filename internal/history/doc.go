package history

// # Promises
//
// Each row of the output has the number of cases checked and up to 10 violations. `untested` means
// that the history has no case, for example no failover.
//
// Name: violation
//   - `single_owner`: Two regions own, or acknowledge writes in, one epoch.
//   - `fencing`: An old epoch acknowledges a write, or an old generation a flush, that was sent
//     after a later epoch was seen.
//   - `refused_writes`: A write that got an error reply is read.
//   - `write_order`: Two writes share a sequence, or one has a lower sequence than a write that was
//     acknowledged or read before it was sent.
//   - `exact_prefix`: After a failover, a write up to the reported sequence is missing, or one
//     beyond it is read.
//   - `loss_window`: A write acknowledged 5 s or more before the failure is lost.
//   - `loss_report`: A complete report omits a lost acknowledged write, or lists one that survived,
//     that was never sent, or with a wrong extent or checksum; the reported sequence was never
//     reached; a generation has no report.
//   - `no_silent_loss`: A write is missing although the generation is unchanged.
//   - `synchronous_durability`: A write that a synchronous flush or FUA covered, on any volume of
//     the group, is lost.
//   - `no_stale_read`: A read misses a write that was acknowledged or read before it was sent, or
//     an old generation answers it after a later one was seen.
//   - `data_integrity`: A sector is corrupt, or belongs to another volume or offset.
//   - `outdated_export`: The current owner accepts an outdated export name.
//   - `resynchronization`: A volume moves to a region that is not `active`, while no second region
//     has failed.
//   - `group_consistency`: The volumes of a group report different failover points.
//   - `resize`: A new connection is smaller than the size that the API reported as served.
//   - `snapshot`: A snapshot, or a clone of it that a test has passed to `ReadClone`, differs from
//     the volume at its sequence.
//
// A promotion whose report has `void_guarantees` is exempt from `loss_window` and
// `synchronous_durability` only.

// # Failure time
//
// To check the loss window, the checker must know when the failure happened. Pass that time as
// `--fault-time`, on the generator's wall clock. It applies to a failover if it is at most 5 s
// before the old generation's last acknowledgement, and precedes the new epoch.
//
// Without it, the failure can be anywhere between that acknowledgement and the new epoch.
// `max_loss_seconds` is then a range, which ends at `max_loss_upper_bound_seconds`. If a lost write
// may or may not have been 5 s old, `loss_window` is `undecided`. That result does not fail the
// command.

// # Method
//
// Each write reply carries its epoch and sequence, and each sector names the write that it came
// from. The checker applies the acknowledged writes in sequence order and compares each read,
// sector by sector, so it never searches for an order. Apart from sorting, time and memory are
// linear in the history.
//
// An unanswered write may have any sequence that no acknowledged write has, within the bounds that
// real time gives. Once a read returns it, all its sectors must reflect it. The generator does not
// use receipts, so a write that it resends may take effect once for each attempt.
//
// With `--history`, the generator also reads every written sector after each generation change and
// at the end, offers the old owner one more write, opens the outdated name, reads each snapshot,
// and records reports and region states.

// # Limits
//
//   - The generator must be the only writer of its volumes. A snapshot that is deleted during the
//     run is checked only if a test calls `ReadSnapshots` first.
//   - A history whose generator was killed lacks the writes that were in flight, and is refused. So
//     is one whose generator reached no controller at its end.
//   - The generator lists each volume's mode every 2 s. A flush counts as synchronous only if the
//     listings before and after it agree. One that the generator's connection answers itself is
//     recorded and checked like any other.
//   - A history does not show whether receipts, fenced deletions and the order of commands work.
//     The simulation checks those.
//   - A report's items are checked only if it is complete when the run ends.
//   - Region states are polled every 250 ms, so a move less than that before a region becomes
//     `active` is not detected.
//
// The file format is specified in `internal/history/format.go`. An operation takes about 18 bytes.
