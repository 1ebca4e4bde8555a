package incidents

// # Incidents
//
// Field: meaning
//   - `start_time`: When another region last heard the failed region or node. For a slow node, when
//     its measurements became worse than its peers'. For a replaced disk, about `detected_time`.
//   - `detected_time`, `end_time`: When the controller found the failure, and when the region or
//     node returned.
//   - `moved_volume_count`, `writable_volume_count`: The volumes that have a new owner, and those
//     of them that it has served.
//   - `waiting_volume_count`: The volumes that the failed region or node still owns. After its
//     return, those that are not served yet.
//   - `resumed_volume_count`: The volumes that could not move, waited for the return, and are
//     served again. They are omitted if the active controller changes at the return, and after a
//     rebuild of the quorum.
//   - `first_writable_seconds`, `median_writable_seconds`, `last_writable_seconds`: From
//     `start_time` until the moved and the resumed volumes were served. A client needs its own time
//     to connect after that.
//   - `losses`: For each tenant, the sum of its failover reports.
//
// Until the old owners return, a tenant's `lost_write_count` and `lost_bytes` are `null`. The loss
// is then at least `min_lost_write_count` writes, all acknowledged between `survived_before_time`
// and `acknowledged_until_time`. They stay `null` if a report never becomes `complete`, or if its
// group is deleted first.
//
// A node gets an incident when one of its volumes fails over, or when it has been down for
// `node_timeout` without a clean stop.
//
//   - The nodes of a failed region belong to the region's incident.
//   - Nodes of one failure domain that fail for the same reason within 30 s share an incident,
//     which has `failure_domain` and `nodes`. It ends when the last of them has returned or is
//     removed.
//   - Volumes that come to a failed node and leave it again get another incident, which begins at
//     their arrival.
//
// The quorum keeps the last 1,000 incidents, or fewer if they have moved more than 200,000 groups
// together. An incident outlasts elections and the deletion of its volumes. A rebuilt quorum has
// those that the volumes' reports still name. If the incident had not ended before the rebuild, its
// three `*_writable_seconds` are `null`.
