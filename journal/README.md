# Journal

Each entry records one design decision: the problem, every option with its numbers, and the wrong guesses.
An entry describes the code of its time. The [manual](../README.md#documentation) describes the present product.

[bugs/](bugs) has one entry for each bug, named after its symptom.

## Replication and the loss window

- [Fencing](fencing.md)
- [Holding the loss window](admission.md)
- [One admission rule](flow.md)
- [Latency under packet loss, beside bulk load and through a silent standby](link-states.md)
- [A budget from the sustained load](load-budget.md)
- [The loss window through a crash or a move](loss-window-worst-cases.md)
- [When the second region gets a tail](tail-duplicates.md)
- [Duplicates on a shared uplink](shared-uplink.md)
- [Guaranteed bandwidth](guaranteed-bandwidth.md)
- [Measuring a young or intermittent load](young-load.md)
- [Small writes beside a volume's bulk writes](overtaking.md)
- [Pacing bulk loads](bulk-pacing.md)
- [Progress under overload](progress-under-overload.md)
- [Late followers](late-followers.md)
- [A budget from the peak rate](peak-budget.md)
- [The loss window on real TCP](loss-window-on-real-tcp.md)
- [One limit for a node's backlog](node-backlog-limit.md)
- [The loss window on slow, overloaded links](slow-links.md)
- [Stalled stripes and the loss window](stalled-stripes.md)
- [Striped sessions between nodes](transport.md)
- [Messages and packets between nodes](peer-messages.md)
- [Compression between regions](compression.md)
- [Bounding the recovery time](relay.md)
- [A synchronous flush waits for a whole remote copy](remote-prefix.md)
- [A second remote copy](remote-copies.md)
- [Resent writes](resent-writes.md)
- [Scheduling, sources and speed of backfills](repair.md)

## Failover and placement

- [The last volume after a region's loss](recovery-time.md)
- [Failover reports without the old owner](failover-reports.md)
- [An owner that is restored after its region's crash](restored-owner.md)
- [The mirror: its tail in memory or on disk, and its cost](mirror.md)
- [The mirror's full copy](full-mirror.md)
- [Promoting the mirror](mirror-promotion.md)
- [Planned work as handovers to the mirror](handover.md)
- [Reusing a disk that returns](disk-reuse.md)
- [Placement, rebalancing and the pace of moves](placement.md)
- [The priorities of copies](copy-priorities.md)
- [Failure domains, and how far a node's copies spread](failure-domains.md)
- [Slow nodes](slow-nodes.md)
- [Shedding load](load-shedding.md)
- [Successive failures and overload](successive-failures.md)
- [Copies on full nodes, unreachable successors and busy peers](lost-copies.md)
- [One reconciler for a group's followers](reconciler.md)
- [When a controller may discard a copy](discarding-copies.md)
- [Limits that lose data: what could be removed](data-limits.md)
- [Replicas while a region is down](replica-policy.md)

## Store and space

- [The store's index, log and garbage collection](store.md)
- [The store at its real size: only a log, or a journal with home locations](store-design.md)
- [The index: a B+tree of our own against Pebble](index.md)
- [The index as a buffered tree](buffered-tree.md)
- [Cheaper lookups, and the gaps in overlapped collection](index-lookups.md)
- [Work that still grew with the index](index-sized-work.md)
- [Garbage collection and checkpoints](garbage-collection.md)
- [Overlapped collection, and the last costs that grew with the index](overlapped-collection.md)
- [Garbage collection in a burst](collector-burst.md)
- [Descriptors and the number of segments](segment-descriptors.md)
- [A failed read is not corruption](read-errors.md)
- [Scrubs and verifications of large stores](scrub-and-verification.md)
- [Who gets the space of a filling node](capacity.md)
- [One allocator for a node's space](space-allocator.md)
- [One rule for space, and one list of evictions](space-rule.md)
- [When a node may discard a copy](node-discards.md)
- [Transient bytes, and logs that are stored twice](transient-space.md)
- [Which waits on full nodes no design removes](full-node-limits.md)
- [Whose writes a filling node refuses](growth-order.md)
- [A commit with one round of syncs](frame-copy.md)
- [Two commits in flight, with one sync each](overlapping-commits.md)
- [Clones read through to their source inside the store](clones.md)

## Control plane and operations

- [One event loop, and a controller that calls the nodes](control-plane.md)
- [Recovery comes first, and a late controller blames no node](recovery-first.md)
- [The embedded quorum member](quorum.md)
- [Backups: layers of extents in an object store](backups.md)
- [Rebuilding the quorum, and what the operational tests found](operations.md)
- [Deletions and the order of administrative commands](deletion.md)
- [Events and incidents](events.md)
- [Quotas and online updates](tenants.md)
- [Fair shares](fair-shares.md)
- [The request path of a busy volume on a busy node](hot-volume.md)
- [The monitor role and the metrics reference](monitor-role.md)
- [A dialer checks its server's name](server-names.md)
- [A status page that outlives its controller](status-page.md)
- [Counting copies without the owner](copy-reports.md)
- [Statistics of one volume](volume-stats.md)
- [A host with a node for each disk](host-setup.md)
- [Advice in messages, and a manual that is tested](advice.md)
- [Upgrading from d70e919](upgrade.md)
- [Mixed operation only with the previous release](mixed-operation.md)
- [The layers of the coordinator](coordinator-layers.md)
- [Format 5, and fields that a controller would ignore](format-5.md)

## Clients and hosts

- [The NBD server's socket I/O and backpressure](nbd-server.md)
- [Memory for clients, and volume limits](client-memory.md)
- [Exclusive attachments](exclusive-attachments.md)
- [Flushes that the host answers](host-flushes.md)
- [One process for a host's attachments](host-attachments.md)
- [A block device of the kernel](kernel-device.md)
- [What a host knows after a kill or a crash](host-state-after-a-crash.md)
- [Formats, mappings and links on a host](host-destructive-steps.md)
- [The Kubernetes driver](kubernetes-driver.md)
- [Pods follow their volumes](pod-recovery.md)
- [Encryption with a tenant's key](tenant-encryption.md)
- [Changed blocks between snapshots](changed-blocks.md)

## Speed

- [Where the write path's time goes](throughput.md)
- [CPU time for a block](cpu.md)
- [The store's CPU time and its collector under the real-size condition](store-processor-time.md)
- [The store's copies and disk requests on a real node](store-requests.md)
- [Reads outside the engine](read-workers.md)
- [One run-to-completion loop, and commits from it](event-loop.md)
- [The engine's cost for each block, and its long steps](engine-steps.md)
- [Where a commit's 3.5 ms went](wakeups.md)
- [The commit tail](commit-tail.md)
- [What remains of the commit tail](commit-submission.md)
- [Goroutines for each connection, or one poller](socket-io.md)
- [Buffer and object pools](buffer-pools.md)
- [The cost of an idle cluster](idle.md)

## Measurements

- [The manual's measurements up to 0.5.0](measurements-0.5.0.md)
- [The baseline](baseline.md)
- [Runs on one machine](measurements.md)
- [One machine, up to 91abe14](measurements-91abe14.md)
- [Protected throughput at 39b7786](protected-throughput.md)
- [The cost of a second local copy](local-copies-cost.md)
- [Measuring the store at its real size](real-size.md)
- [The fleet on separate machines](fleet.md)
- [The fleet with two copies](fleet-two-copies.md)
- [The fleet under the real-size condition](fleet-real-size.md)
- [The fleet's burst with three copies](fleet-burst.md)
- [Where the fleet's time goes](fleet-time.md)
- [Saturated machines, and the owners after a failback](saturated-machines.md)
- [Node failures on separate machines](node-failures-on-separate-machines.md)
- [Node faults, measured at the client](node-faults-at-the-client.md)
- [Node faults again: stalls, a delayed mirror, and power loss](node-fault-stalls.md)
- [PostgreSQL through a region loss](postgresql.md)
- [What the fixes of lost data cost on the main job](cost-of-data-fixes.md)
- [The burst on 96 nodes](fleet-96-nodes.md)

## Tests

- [The seeded simulation](simulation.md)
- [The history checker](checker.md)
- [End-to-end tests: what they found](end-to-end.md)
- [Pacing the load generator](load-generator.md)
- [Emulating the WAN and the clocks on one machine](wan-emulation.md)
- [Mutations](mutations.md)
- [Parallelism of the test suite](test-parallelism.md)
- [Review of the tests that changed after d70e919](changed-tests.md)
- [Where a recovery's time goes on the fleet](fleet-recovery.md)
- [The last checks of the release](release-checks.md)

## Reviews

- [The manual: its structure, and the old guarantees against the new](manual.md)
- [Leads that nobody has confirmed](open-leads.md)
- [The independent check](independent-check.md)
- [Review of the first version](review.md)
- [Second review: a first run, the store, and the manual](style-review.md)
- [Review of the buffered tree, the migration and the reuse of slots](buffered-tree-review.md)
- [Review of the full mirror's parts in combination](full-mirror-review.md)
- [Review of tenants, attachments and events](tenants-and-attachments-review.md)
- [Caveats: which were defects](caveats.md)
- [Two seeds, two suspicions and a test that depended on load](late-suspicions.md)
- [The tests that 0.6.0 has changed](changed-tests-0.6.0.md)
