# Four small faults of a host

**Found by** an independent test of the clients, as leads from the code. All four were real.

| How it showed | Cause | Fix and cost | Test |
|---|---|---|---|
| `/v1/add` attached the snapshot of a later volume | Only a volume's path compared `volume_id` | A snapshot's path compares it too, with one more call of a controller | `TestSnapshotOfLaterVolumeIsRefused` |
| A failed or removed attachment kept its volume | Its release was tried once | The record keeps `is_release_pending`, and the host repeats the release until a controller answers. A removal without a controller leaves the entry listed | `TestReleaseIsRepeatedUntilControllerAnswers` |
| After a resize to `1GB`, an encrypted volume could not be opened | dm-crypt needs whole sectors of 4 KiB | The device of `--key-file` omits the incomplete last block, also for `crypttab`. Rounding every device would cut off a partition table's backup | `TestRemovalClosesExactlyItsOwnMapping` |
| `remove` refused a device that only udev had open | The first `EBUSY` ended the wait | It waits the documented 5 s, so the refusal of a mounted device takes that long | The same |
