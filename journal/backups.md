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

Three changes followed:

- The reads in progress were 256 KiB more than the path needs for 300 MB/s, in requests of 64 KiB.
- A directory's files are written back in steps of 1 MiB instead of 8.
- An export serializes its writes. It had used 62 to 66 CPU seconds against 8 for a verification, probably spinning on the file's lock. This one is still unmeasured.

The command also sets Go's memory limit to 384 MiB.

### The small window missed both aims

An independent test measured the window on the same kind of machine, with 2 GiB, SeaweedFS on tmpfs and 6 s of commits. The two settings alternated:

| Queued reads | Full backup, MB/s | Restore, MB/s | Peak MiB | p99 alone, ms | p99 during backups, ms |
|---|---|---|---|---|---|
| 256 KiB | 185; 145; 139 | 319; 332; 346 | 384 | 4.4; 2.0; 2.5 | 5.6; 5.6; 4.3 |
| 384 KiB | 254; 211; 163 | 336; 280; 306 | 337 | 2.2; 2.5; 2.1 | 5.6; 4.7; 6.1 |

So the window gave up the throughput, and p99 still doubled in three of six runs. **It is 2 MiB again,** in order to meet one aim instead of none. Requests stay at 64 KiB, since they also delay the writes of a volume with a bandwidth limit: by 3 ms at 10 MiB/s, and by 50 ms at 128 KiB/s. That combination has not run on an idle machine. On three shared cores, which bound the rate, it backed 600 MiB up to S3 in 5.6 to 5.9 s and 324 MiB, against 5.2 s with 256 KiB.

A throwaway build varied one cause at a time. Each figure is p99 over 3 s of commits during one backup of 3 GiB to a directory, with the rate after the snapshot. Without a backup, p99 was 1.9 to 3.9 ms, and once 61 ms.

| Case, with 256 KiB unless stated | MB/s | p99, ms |
|---|---|---|
| Only creating and deleting snapshots | | 1.8 |
| To tmpfs | 299; 256 | 4.6; 3.3 |
| To tmpfs, paced at 300 MB/s | 258; 259; 260 | 2.7; 3.9; 42 |
| To tmpfs, paced at 100 MB/s | 87 | 2.0 |
| To tmpfs, with 128 KiB | 202 | 4.0 |
| The nodes on tmpfs too: unpaced; paced at 300 MB/s | 351; 280 | 3.3; 2.0 |
| To the nodes' disk | 222; 276 | 38; 4.8 |
| The same with `O_DIRECT` in steps of 256 KiB: paced; unpaced | 187; 298 | 188; 2.8 |
| The same with `fdatasync` after each step, paced | 254 | 2.7 |
| Only deleting gigabytes of backups from the nodes' disk, mounted with `discard` | | 9.9; 13 |

- Snapshots cost nothing. The delay follows the rate of the reads.
- On the shared disk, every way of writing was slow in one run, and every way was fast in two others. Stalls of the virtual disk thus hide any gain, and the directory's code stays as it is.
- The script deletes backups while it measures, which by itself raises p99 five times or more on the shared disk.
- Pacing lowered p99 in two of three comparisons. Pacing with a wide window was not tried, and is the next experiment. The other is a lower priority for a snapshot's reads at the owner.

On three shared cores, a backup of a 64 TiB volume with 65 MiB of data took 5 s and 71 MiB, since NBD needs a request for each 2 GiB. No volume with more than 4 GiB of data was tried.

## The present window

2 MiB in requests of 64 KiB, on an otherwise idle 32-core virtual machine, with 2 GiB to SeaweedFS on tmpfs, in three runs:

| Full backup, MB/s | Increment of 8 KiB pages | Restore | Export | Commit p99 alone; during backups, ms |
|---|---|---|---|---|
| 322; 423; 398 | 56; 60; 46 | 216; 305; 283 | 240; 1,302; 1,413 | 1.4, 1.5, 1.3; 5.2, 4.7, 4.6 |

Earlier builds gave 505 to 569 MB/s and a p99 of 7.5 to 8.8 ms with requests of 256 KiB, and 163 to 254 MB/s and 4.7 to 6.1 ms with a window of 384 KiB. Their p99 alone was 2.1 to 2.5 ms.

## Not built

Policies, workers, the role `backup`, expiry, object lock, and the comparison of a backup with its snapshot. A backup's reads count against the volume's limits. A layer that is corrupt but has its size is inherited by later backups until `verify` finds it.
