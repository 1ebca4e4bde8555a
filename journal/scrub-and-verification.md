# Scrubs and verifications of large stores

## The scrub's period
At 8 MiB/s a pass over 65 TiB took 99 days, and each restart began a new one. The scrubber also slept for a step's whole
interval after the step, so it never reached its rate.

- `epochvol init` wrote `scrub_rate: 8MiB` into every file. As an upper limit it would have kept those clusters at 99 days,
  and removing the key would have refused their files. It is now the minimum rate.
- The rate is the live bytes over 80% of the period: 74 MB/s for 65 TiB. A rate of "remaining bytes over remaining time" was
  rejected, because it has no bound after an outage, when the node is busy with backfills.
- The cursor has its own file. In the node's metadata, each save would advance the store's position, by which peers
  recognize a restored backup. The manifest would have needed checkpoints of an idle store.
- The steps of 1 MiB are unchanged. `BenchmarkColdScrub` (1 GiB written in random order, one byte of index memory for each
  block, the B+tree index, ext4 on a shared virtio disk, load average near 80) gave 95, 75 and 88 MB/s. That margin is
  thin, and an idle disk was not measured. The buffered tree gave 93, 101 and 81 MB/s at a load average near 45.

The scrub already covered snapshots, archives and index pages. It could skip an archive if another was deleted during the pass.

## `volume verify`
It compared only the present state of the owner and the standby. It now computes a digest for each snapshot too, and asks a
complete mirror. Reading each state whole would read a volume up to 33 times. The states are therefore visited in order, and
each reads only the blocks written after the previous one.

Resynchronization still compares only the present state. A standby of the previous release cannot compute a snapshot's
digest, and its region would stay `resyncing`.

## Resynchronization across elections
Verified standbys were known only to the leader. The group's record now names the follower, the quorum and the revision of
the region's record. A boolean would have needed a write to every group when a region fails; the revision invalidates all
of them at once. An election still repeats the calls in progress, each of at most 256 groups.

## A scenario that depended on timing
`TestMirrorThatLostItsTailDoesNotHideLoss` assumed that the mirror had not yet stored the last write. These changes
shifted the random delays, and in one seed the mirror's disk held that write, so nothing was lost. The scenario
now stalls the mirror's disk before the write. Its assertions are unchanged.
