# Descriptors and the number of segments

## Problem
Each segment file stayed open from its first use. The segment size is fixed when a store is created, so a store created at
2 TiB and enlarged reached the limit of 524,288 descriptors at 32 TiB. There was a second fault: opening a
file created it. A read of a deleted segment reported a corrupt block and left an empty file, and the next start accepted
the store. A file that was deleted while open was not noticed at all.

## Options
| Option | Result |
|---|---|
| One large file, or several segments in each file | Not built. It changes the format, and freeing space would need hole punching. |
| Open the file for each read | The second row below. Every read would also have to leave the event loop. |
| A cache of 16,384 descriptors, second-chance eviction | Chosen. A store of up to 256 GiB keeps all its files open. |

`BenchmarkRandomRead` in `store/segment`, three runs, on a 32-core virtual machine with a load average near 80:

| One 4 KiB read | ext4 on virtio | tmpfs |
|---|---|---|
| Descriptor cached | 200, 188, 169 µs | 2.5 to 4.7 µs |
| Descriptor not cached | 237, 213, 230 µs | 19 to 36 µs |

With 82,000 segments, four of five uniform reads miss. They also take a thread, as a read with an uncached index does.

- A read holds its file until it completes. That replaced two process-wide locks around `io_submit`, for which every eviction
  would have waited.
- Eviction syncs a file with unsynced writes and keeps the error, because the kernel can forget a writeback error of a closed file.
- Each poll checks that 1/4,096 of the files exist, so a round takes at most 82 s at 20 ms a poll.
- A node whose directory was deleted keeps running after its store fails. `TestOwnerWithoutFilesLosesNoWrite` showed that its
  clients then got `EIO`. A read that finds the store failed now closes the group's exports, so the clients reconnect.

## Checkpoints and starts
`BenchmarkSegmentCount`, with empty files on tmpfs, three runs on the same loaded machine:

| Segments | Checkpoint | Its bytes | Start |
|---|---|---|---|
| 100 | 0.4 to 0.6 ms | 4 KiB | 2 to 7 ms |
| 82,000 | 40 to 54 ms | 2.0 MiB | 0.16 to 0.24 s |

Both are linear. The bytes are 0.4% of a checkpoint interval, and commits do not wait for a checkpoint, so an incremental
segment table did not justify a format change. Readers did wait for the search for empty segments, which now precedes the lock.
