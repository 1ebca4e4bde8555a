package wire

// # Additions since 0.4.0
//
//   - `GroupTail`. Addition: `large_sequences`, `first_held_sequence`, `held_delay_nanoseconds`.
//     During an upgrade: A follower of 0.4.0 fetches the whole tail at once.
//   - `PeerMessage`. Addition: `held_replies`. During an upgrade: A mirror of 0.4.0 ignores it.
//   - `LeaseGrant`. Addition: `pause_nanoseconds`. During an upgrade: The owner knows a pause of a
//     follower of 0.4.0 only from its leases.
//   - `TailList`. Addition: `report_nanoseconds`, `fetching_group_ids`. During an upgrade: A mirror
//     of 0.4.0 echoes no report, so its next lease stands in. A follower of 0.4.0 reports no fetch,
//     so the other one in its region fetches too.
//   - `SourceRequest`. Addition: `accepts_next_epoch`. During an upgrade: A source of 0.4.0 refuses
//     the previous epoch, and the new owner sends those records.
//   - `LogReply`. Addition: `is_fetching_tail`. During an upgrade: A new owner of 0.4.0 sends its
//     inherited records at once.
//   - `SealRequest`, `SealResult`. Addition: `drains_log`, `is_draining`. During an upgrade: An
//     owner of 0.4.0 answers it as a preview, and moves without a drain.
//   - `FailoverReport`. Addition: `last_holder_contact_unix_nanoseconds`. During an upgrade:
//     Without it, `may_exceed_loss_window` is `null` instead of `false`.
//   - `GroupRecord`. Addition: `ended_owner_incarnation`. During an upgrade: A controller of 0.4.0
//     does not recognize an owner's restored disk after a rebuild.
//   - `Assignment`, `NodeMetadata`. Addition: `inactive_regions`. During an upgrade: Without it, a
//     rebuild makes a region `active` unless an open report names it.
//   - `Follower`, `GroupStatus`. Addition: `max_end`, `standby_complete_end`. During an upgrade:
//     Without `max_end`, the failover reports give its value. After a planned change of owner, they
//     do so only until the mirror's region is `active`. Without a value for either, a former mirror
//     keeps its copy until the standby is complete, which may need that space.
//   - `NodeDirectory`. Addition: `draining_node_names`. During an upgrade: Without it, a rebuild
//     learns of a drain only from nodes that have not restarted.
//   - Volume. Addition: `creation_parameters`, the StorageClass's parameters as a URL query. During
//     an upgrade: A controller of 0.4.0 or earlier does not store or list it. The driver then
//     compares only the volume's settings.
//   - Snapshot. Addition: `original_id`, once a comparison has replaced its ID. During an upgrade:
//     A node of 0.4.0 still offers it as a base of a dirty bitmap.
//   - A pending clone. Addition: `repair_node` and `repair_epoch`, and the source operation
//     `SNAPSHOT_BLOCK`. During an upgrade: A node of 0.4.0 refuses the operation, so a clone with a
//     corrupt block waits for its upgrade.
//   - `LeaseRequest`. Addition: `needs_no_repair`. During an upgrade: 0.4.0 ignores it and omits
//     it. An upgraded node evicts a mirror's copy of such an owner only beside a complete,
//     reachable standby.
//   - `StreamCommand`. Addition: `is_standby_complete`. During an upgrade: 0.4.0 ignores it and
//     omits it. Such a copy is then evicted at 89% instead of 87%.
//   - `NodeStatus`. Addition: `has_evicted_mirror_copy` is removed. During an upgrade: A controller
//     of 0.4.0 then starts mirrors' copies up to 85%, and this release up to 86%.
//   - `PeerContact`. Addition: `region_stall_nanoseconds`. During an upgrade: Without it, a
//     region's stall counts as its owners' silence.
//   - `FollowerSpace`. Addition: `witness_overwrite_bytes`. During an upgrade: An owner of 0.4.0
//     stops overwrites at the witness's limit. A node of 0.4.0 still drops a complete rebuilt
//     standby.
//   - `FollowerSpace`. Addition: `is_evicting_only_copies`. During an upgrade: Without it,
//     overwrites wait for a follower's evictions.
//   - `SealResult`, `NodeRecord`, `LeaseRequest`, `LeaseGrant`. Addition: `is_volatile`,
//     `volatile_seal_incarnation`, `grantor_incarnation`, `incarnation`, `min_listed_incarnation`.
//     During an upgrade: A follower answers a seal from memory only for an upgraded owner. If a
//     follower returns to 0.4.0, that owner takes its lease only once a controller has told it of
//     the restart.
//   - `DumpRequest`, `DumpResult`, `ClusterRecord`, `StreamStart`, `LeaseGrant`. Addition: `fence`,
//     `is_fenced`, `is_rebuild_fenced`, `quorum_id`, `quorum_generation`. During an upgrade: A node
//     of 0.4.0 ignores a rebuild's fence. In a rebuilt cluster, its new streams wait until the
//     follower has the record from a controller.
//   - `BackfillProgress`. Addition: `base_pin`. During an upgrade: Without it, the overwrites of an
//     unfilled clone's source obey no limit of the standby.
//   - `ListFailoversResponse`. Addition: `list_time`. During an upgrade: Without it, a clone misses
//     a failover that precedes the first answer of a controller.
//   - `Failover`. Addition: `committed_before_time`. During an upgrade: Without it, a clone misses
//     a failover that commits just after the command begins.
//   - `SealRequest`. Addition: `stores_mirror_tail` now applies to every mirror. During an upgrade:
//     A mirror of 0.4.0 without a full copy stores its tail only when it reads the next epoch's
//     record.
