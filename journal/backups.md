# Backups: layers of extents in an object store

## The problem

The only backup was a shell recipe of `nbdinfo`, `awk` and qcow2 files. It had been [wrong](bugs/backup-recipe-restores-wrong-data.md) [twice](bugs/backup-recipe-overwrites-chain.md), covered one volume instead of a group, and restored no setting. The aims were: a month of random 8 KiB overwrites uploads at most 3 times the changed bytes; 250 MB/s each way in under 512 MiB; and no doubling of the volume's commit p99. `internal/backup/doc.go` has the format.

## The format

A design study simulated the bytes uploaded for each changed byte, with hourly backups of 0.5%:

| Option | Ratio |
|---|---|
| Content-addressed chunks of 4 MiB | 182 to 197 |
| Chunks of 128 KiB, Kopia's smallest | 15 |
| Chunks of 64 KiB | 8 |
| Layers of extents, with new bases | 2.3 to 2.6 |

So the format is our own, with minio-go, age and zstd. They add 12 modules and about 6 MB to the binary.

`TestMonthOfOverwritesUploadsAtMostThreeTimesTheChanges` runs the real planner on block sets, without compression or manifests. The uniform case, for the part written between two backups:

| Backups in the month | Written | Uploaded for each changed block |
|---|---|---|
| 30 | 1%; 3.5%; 12.4%; 50% | 1.00; 1.70; 1.76; 1.51 |
| 720 | 0.02%; 0.1%; 0.2%; 0.5%; 1.5%; 5% | 1.95; 1.93; 2.57; 2.46; 2.08; 1.93 |
| 2,880 | 0.02%; 0.125% | 2.57; 2.77 |

With 80% of the writes on a fifth of the volume, the highest was 2.62. One backup's layers held at most 1.9 times the data. The real encoder, with encryption and all records, uploaded 2.37 times the changes in 720 backups of 0.5% of an incompressible 128 MiB volume in memory.

Four choices differ from the study:

- **Merging at 64 layers.** The study extended a merge to each older layer that is no larger than the newer ones together. By calculation, that uploads a rarely changed volume's changes again about log2(720 / 63) times, which exceeds the aim. Now only layers with equal merge counts merge: 63, then 62, and so on, so a change is uploaded twice in the first 2,016 backups. The first rule was not built.
- **A new base** depends on the overwritten data in the layers, compared with the segment's present data, and not with its old base. A volume that only grows never gets one.
- **Records and layers have separate prefixes,** so that one listing finds every backup without listing a layer. The key's ID is part of the path. A wrong key is thus recognized without decrypting, and a deletion needs only its own key.
- **A manifest has no version IDs.** They would be wrong in a copy of the bucket. Names are written once, so a reader takes each name's oldest version from the listing. Object lock can use the same versions.

Segments are 1 GiB from 16 GiB to 1 TiB. Smaller volumes have 16 of at least 64 MiB, or they would be neither parallel nor resumable.

## Resumption

| Operation | Options | Choice |
|---|---|---|
| `create` | Download the finished layers to hash them; rewrite a checkpoint; a small receipt beside each layer of 1 MiB or more | Receipts. The first costs nearly as much as the upload, and the second modifies an object |
| `restore`, `export` | A state file on the client; one in the target; a marker in the image | The marker: each segment's first block is written last. It needs no write permission, works from another host, and survives a lossy failover, which keeps a prefix of the writes |

The marker needs trustworthy offsets before the layer's SHA-256 is known. Otherwise a corrupt table could put data at the marker, and the attempt after the repair would skip the segment. So the manifest has a checksum of each table. A resumed restore rewrites each marker, because the completion waits only for the present attachment's last write.

A repeated `create` finishes the old snapshot and then takes a new one. Only finishing would report success for data that may be a week old. A snapshot is resumed only if its pending record exists. Without that rule, the base of a deleted backup looks like an interrupted one, and the backup would return.

## The cluster's part

A snapshot has a `backup_destination`, the hash of the URL. The client decides which snapshot is the base: the one whose manifest exists. So the cluster records no state that could disagree with the target.

Evicting every backup snapshot above 85% would make a backup impossible on the nodes that need one most. A claim of 10 s in the controller's memory protects a running backup, and makes overlapping commands wait for each other. No stored backup depends on it.

## Amazon's documentation

Checked: `If-None-Match: *` fails with 412, or with 409 `ConditionalRequestConflict`, which the caller must repeat; it applies to the current version only; versions are listed by key and then from the newest; that listing needs `s3:ListBucketVersions`. Third-party summaries, and not Amazon's own page, confirmed that listings are strongly consistent. The limit of 10,000 parts, the version `null` of a bucket without versioning, and the manual's other permissions were not looked up. Only SeaweedFS 4.18 was run. Its second write after a start takes 13 s.

minio-go's provider for credentials files runs `credential_process` and contacts the SSO portal, so we read the file ourselves. Its multipart upload takes `io.ErrUnexpectedEOF` from the source for the end of the content, so a failed encoder also cancels the upload.

## Measurements

`scripts/measure-backup` on an otherwise idle 32-core virtual machine: three nodes with TLS on one disk, round trips of 40 to 80 ms, half-compressible data, encryption. Ranges of three runs; the last run of the right column timed out before its commits. The times include about 1.5 s for the snapshot, or for the restore's last confirmation.

| | 2 GiB, a directory on the nodes' disk | 4 GiB, SeaweedFS on tmpfs |
|---|---|---|
| Full backup, MB/s | 470 to 552 | 505 to 569 |
| Its peak memory, MiB | 102 to 109 | 298 to 362 |
| Increment of 1/16 in 8 KiB pages, s | 2.2 to 2.9 | 3.4 to 4.0 |
| Restore, MB/s | 280 to 309 | 306 to 364 |
| The limit of a restore: fio's first write, MB/s | 385 to 446 | 456 to 494 |
| Verification, MB/s | 4,569 to 4,772 | 3,355 to 4,170 |
| Export, MB/s | 206 to 801 | 172 to 221 |
| Commit p99 alone, ms, at 1,000 blocks/s | 1.7 to 2.7 | 2.2 |
| During continuous full backups, ms | **50 to 60** | **7.5 to 8.8** |

**The aim for commit p99 was missed,** by a factor of 3.4 to 4 against 2. The guess that 2 MiB of reads in requests of 256 KiB is harmless was wrong. The likely cause is that one thread of the owner encrypts and sends all replies. The left column adds the backup's own writes to the nodes' disk.

Three changes followed, and **none has been measured on an idle machine:**

- The reads in progress are 256 KiB more than the path needs for 300 MB/s, in requests of 64 KiB. On three shared cores, a fixed 256 KiB made a backup 10 to 30% slower. Its effect on p99 was invisible there, since p99 was 6 to 9 ms without a backup.
- A directory's files are written back in steps of 1 MiB instead of 8.
- An export serializes its writes. It had used 62 to 66 CPU seconds against 8 for a verification, probably spinning on the file's lock.

The command also sets Go's memory limit to 384 MiB. If p99 still doubles, the owner must send a snapshot's replies at a lower priority than a volume's.

On three shared cores, a backup of a 64 TiB volume with 65 MiB of data took 5 s and 71 MiB, since NBD needs a request for each 2 GiB. No volume with more than 4 GiB of data was tried.

## Not built

Policies, workers, the role `backup`, expiry, object lock, and the comparison of a backup with its snapshot. A backup's reads count against the volume's limits. A layer that is corrupt but has its size is inherited by later backups until `verify` finds it.
