package lossreport

// # Clocks
//
// A report's times are on the clock of the controller that performed the failover. The old owner's
// clock may have any offset. The two bounds need clock rates within 10% of true, as leases do.
//
// Time: meaning
//   - `last_contact_time`, `detected_time`: The last contact with the old owner, and the first
//     detection of its failure. If the failover was blocked and another controller finished it,
//     both are on the first controller's clock.
//   - `sealed_time`, `fetched_time`: The ends of those steps of recovery.
//   - `committed_before_time`: The new epoch was committed at or before this time. After an
//     election, the value can be later.
//   - `last_surviving_write_time`, and `time` of a write that the old owner lists: An estimate: the
//     old owner's time, corrected by its last measured offset. It can be up to about a second
//     early. It is wrong if that clock jumped in between, and `null` without a measurement.
//     `old_owner_time` is a lost write's uncorrected time.
//   - `time` of a write that a client lists: When the reply arrived, on that client's clock.

// # What clients add
//
// `attach` and the Go client remember their own unconfirmed writes. One that survives the failure
// adds its lost writes to the report, usually within seconds. They appear in `lost_writes` with the
// `source` `client` and the `kind` `unknown`, without data or a checksum. `reporting_client_count`
// says how many clients have done so. The report stays `open`, since other clients may have written
// too.
//
//   - Listed writes of one volume in one report. Value: 8,192. Beyond it: Later writes are only
//     counted.
//   - Clients of one volume in one report. Value: 16. Beyond it: A list with writes replaces an
//     empty list. If there is none, the client gets an error.
//   - All lists in the quorum. Value: 64 MiB, or 3.7 million writes. Beyond it: New lists are only
//     counted.
//   - Rate into the quorum. Value: About 1 MiB/s. Beyond it: Lists wait in the controller.
//
// The quorum deletes these lists once the report is complete. `quorum rebuild` does not restore
// them.

// # When the old owner returns
//
// The old owner lists every write after the last surviving sequence, including any that it never
// answered, and keeps the data for `failover export`. Another node of the group copies both, in
// another region if possible, and the report becomes `complete`. If the old owner has restarted,
// the report also waits until its mirror has answered or is removed, because only that node may
// know of a restored disk.
//
// The report stays `open`, or opens again, if that list is known to lack writes. `failover show`
// and `failover export` still give what there is, and `status` counts the report as permanently
// open. Its `itemization_note` gives one of these reasons:
//
//   - The node's disk was lost or restored from a backup.
//   - A forced promotion lost writes that the node no longer had singly.
//   - A forced rebuild forgot their epoch.
//   - The promoted copy has differed, or can no longer be compared.

// # The mirror's list
//
// If the old owner's disk is lost before its list is copied, the report lists what its mirror has
// saved, also with the `source` `old_owner`. The mirror's list also replaces a shorter one that is
// known to lack writes, such as that of a restored disk, even if the mirror returns much later.
//
// After a crash, a mirror lacks about the last 50 ms, or all of the writes if it holds no full
// copy. If it has none, the report uses another copy in that region, such as the owner before a
// mirror's promotion. While the old owner is down, a drain of these nodes waits: start the old
// owner, or drain and remove it first.

// # The two copies of the lost writes
//
//   - A corrupt block of one copy is repaired from the other.
//   - A copy is replaced when its node is drained, loses its disk, or is down for `rebuild_delay`,
//     alone or with its region.
//   - If that node or an absent mirror returns, the other copies are repaired from its own. Its
//     drain waits for them, even while their region is failed.
//   - `node remove` refuses a node that has the only copy, which includes an old owner that has not
//     returned yet. It reads the other copies first, and also refuses if a write is corrupt in
//     those.
//   - If the node will never run again, `node remove --abandon-lost-writes` gives the writes up,
//     and the report keeps what it has.
