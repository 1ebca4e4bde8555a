package store

// # Writes
//
// A commit makes the waiting writes of all volumes durable, with one sequential write and its sync.
// A small commit writes a frame copy in parallel, and a large one writes the log mark afterwards.
// The index is updated afterwards, so no commit waits for an index lookup. For example, 100 volumes
// that each write one block at the same moment share one disk write.
//
// From format 5 on, two commits can be in flight, and they end in order (commit_pipeline.go).
//
// A replica's newest writes form its tail. The store keeps them as separate records, so that the
// node can send them again, or remove them after a failover. Older writes are only in the index,
// which keeps the newest version of each block. A snapshot pins a sequence, and the index then also
// keeps the versions that were current at that sequence.
//
// A clone's replica has a base: a pinned state of another replica. Reads, scans and digests fall
// back to the base for each block that the replica lacks. The store keeps that state until the node
// has copied it, even if the other replica is cut or deleted.

// # Files
//
//   - `superblock`. Content: Two copies of the format version and the address of the last
//     checkpoint, the log mark and the frame copies. Format specified in: `superblock.go`,
//     `log_mark.go`, `frame_copy.go`.
//   - `segment-N`, log. Content: Commits. Format specified in: `log/frame.go`, `log/summary.go`,
//     `mutation.go`.
//   - `segment-N`, cold. Content: Blocks that garbage collection has copied. Format specified in:
//     `log/frame.go`, `slot/table.go`.
//   - `segment-N`, index. Content: Index pages and checkpoints. Format specified in:
//     `index/page.go`, `index/leaf_encoding.go`, `index/node_encoding.go`, `manifest.go`.
//   - `scrub-progress`. Content: The position of the scrub. Format specified in:
//     `scrub_progress.go`.
//   - `run-marker`. Content: A marker that reveals a copy of a running node's files. Format
//     specified in: `internal/node/run_marker.go`.
//
// The store creates segment files as it needs them, and reuses them. Their size follows from the
// first `capacity`: 16 MiB for a store of 8 GiB, and 1 GiB for one of 80 TiB. You can change the
// capacity between starts, but the segment size stays. After you lower the capacity, the files
// first grow by a few segments, and writers wait while garbage collection shrinks them.
//
// The filesystem must support `fallocate`, and overwrite in place. The store uses `O_DIRECT` where
// the filesystem permits it.

// # The index
//
// The index of a 50 TiB node does not fit in memory, and a disk access for each write would be too
// slow. Each volume therefore has a buffered tree, whose inner nodes stay in memory and whose
// leaves stay on disk.
//
// A write only adds an update to a buffer in memory. When enough updates have collected, the store
// merges them into the leaves together. A read checks the buffers first, so it always sees the
// newest data. It takes at most two disk reads: the leaf, and then the block.
//
// The index needs 1 byte of memory for each stored block. Further memory caches leaves, and about
// 16 bytes for each block cache them all. Below 0.5 bytes, reads and garbage collection slow down.
//
// Each inner node knows the highest sequence below it, so a search for changes skips the unchanged
// leaves. For example, finding 100 MiB of changes reads at most 25,600 leaves, whatever the size of
// the volume. Backfill and backups rely on this.
//
// An overwritten block counts as live until its update is merged, so the reported usage is
// typically 2 to 3% too high under random overwrites. Trims and deletions free their space in the
// background.

// # Garbage collection
//
// Overwrites leave dead blocks in the log. Garbage collection chooses an old segment with much
// garbage, copies its live blocks, and frees the segment. Where it can, it writes the copies over
// the dead blocks of cold segments, which reclaims that garbage too. It keeps the blocks of an
// aligned 8 or 16 KiB page together there, so that one request writes or reads them.
//
// Collection is cheaper the longer it waits, so it starts only when the garbage exceeds twice the
// live data, or when space runs short. A busy store therefore grows to three times its live data
// plus about 1 GiB, or to its capacity. For example, 100 GiB of live data can take 301 GiB of disk.
// An idle store shrinks again, until its garbage is about a quarter of its live data.
//
// Collection keeps 1/128 of the capacity free for bursts, and uses more of the disk's time as a
// burst takes that space. Its reads and writes then overlap each other and the index's work.
//
// A burst that still outruns collection borrows up to 1 GiB more: the reserve for a restart, and
// half of the space that the next checkpoint would release. For example, a store of 12 GiB takes
// 480 MiB beyond what collection frees. Writers slow down gradually as the loan runs out, until
// they match the rate of collection.
//
// Live data may take only 85% of the capacity, the usable space, because collection needs the rest.
// Reads and deletions still work in a full store, as do overwrites that need no space.
//
// Freeing space takes segments first: for the commit of a deletion, for merges of the index, for
// copies and for a checkpoint. The store reserves those within its capacity. If a burst of trims
// outruns that reserve, the store takes an overdraft instead of stopping. Writers wait until it is
// back within its capacity. An overdraft is usually a few segments. Its limit is the largest of 1/8
// of the capacity, 32 segments and 8 MiB.
//
// The store keeps the files for that work allocated, about five, so that other files cannot take
// their space. Its capacity is at most what its files and the filesystem's free space hold
// together.

// # Trims
//
// A trim or write-zeroes can take space. It stores each block that it covers in part, unless the
// rest of that block is zeros or the block does not change, and it adds versions to the index. The
// owner therefore looks up its range before it gives it a sequence, and the group's later writes
// wait for that lookup.
//
// The request: on a full node
//   - Covers only bytes that are unwritten or already trimmed: Succeeds, and takes no space.
//   - Frees more than it stores: Succeeds. Partly covered blocks need a standby or witness that is
//     below 100%.
//   - Replaces as much as it stores, such as one sector of a written block and the hole beside it:
//     Succeeds, like any overwrite.
//   - Covers whole blocks that a snapshot holds: Succeeds, unless it adds more than three index
//     versions for each such block.
//   - Stores more than it frees, such as one sector of a block that a snapshot holds: Counts as new
//     data, so it can wait or fail with `ENOSPC`.

// # Recovery
//
// A restart must be fast however much the node stores. The store therefore writes a checkpoint of
// its index after at most 512 MiB of writes or 131,072 trims. A start reads the last checkpoint and
// the headers of the later commits.
//
// Every block, header and index page has a CRC-32C. The store repeats a failed read, and treats
// data as corrupt only if three consecutive reads return the same invalid bytes.
//
// Finding: result
//   - An unproven commit is incomplete, and its frame copy has the missing blocks: The commit is
//     restored from that copy.
//   - An unproven commit is incomplete otherwise: It was never acknowledged, and is dropped. So is
//     the commit that overlapped it, even if that one is complete.
//   - The header of a proven commit is corrupt or missing, and has no copy: The log ends there, and
//     the store tells the node that it has lost data.
//   - A block is corrupt or unreadable: Only that block fails, until the node repairs it from
//     another replica. The store stops if unreadable blocks keep more than four segments from being
//     collected.
//   - One copy of the superblock is corrupt: It is rewritten from the other.
//   - An index page, the checkpoint or both copies of the superblock are corrupt: The node replaces
//     the store, and keeps the old one.
//   - Metadata is unreadable or inconsistent, or a segment file is missing: The store stops, and
//     discards nothing.
//   - A write or a sync fails: The store stops until a restart. No commit is lost.
//
// A commit is proven if the log mark or a later commit's header says that it was durable. A header
// proves all earlier commits, except the one that it overlapped. At most the last two are unproven.
//
// A missing or damaged end of the log looks like an incomplete write. The log mark therefore
// records, outside the log, which files the log uses and how far it is durable. The store syncs the
// mark after the commit, and only then acknowledges the commit. In case the mark is damaged too, a
// start also searches about 4 MiB past an invalid header for a later one.
//
// A commit of up to 256 KiB avoids that second wait. The store writes it to the log and, at the same
// time, as a frame copy to the file `superblock`. A start takes each block of an unproven commit from
// whichever is intact. With either method, damage is mistaken for an incomplete write only if it
// hits one of the last two commits in both files. The limit is 64 KiB in format 4, and while garbage
// collection is behind. No commits overlap then either.
//
// After a restart, the store reads its whole index in the background to learn which blocks are
// live. Garbage collection waits meanwhile, and writes use a reserve of 1/64 of the capacity. If
// repeated restarts or a burst have used up that reserve, the write rate can fall to about a third
// until the index has been read.

// # Limits
//
// Item: limit
//   - Addressable size of a volume: 256 TiB, of which the cluster permits 64 TiB.
//   - Data in one record: 64 MiB.
//   - Metadata of one replica: 1 MiB.
//   - Pins of one replica: 1,024.
//   - Open segment files: 16,384, plus those of running requests.
