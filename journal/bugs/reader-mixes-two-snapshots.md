# A reconnecting reader mixed two snapshots

**Found by** an independent test of the clients.

**How it showed.** A rotation deleted and recreated `nightly` while `qemu-img convert` read it with `reconnect-delay`. The copy exited 0 with 16 MiB of each snapshot.

**Cause.** The export name had only the snapshot's name.

**Fix.** Every printed URI, a proxy's too, has the snapshot's ID: `db+nightly@HEXID`. Nodes and proxies refuse another ID.

**Cost.** Snapshot URIs change their form once the cluster has format version 3.

**Test.** `TestPrintedURIDoesNotReachLaterSnapshotOfSameName` fails without the fix. In one run of the script, the copy exited 1 with nothing of the second snapshot.

## The plain name

A reconnecting reader and a new one send the same handshake, so a name must never select two snapshots. Refusing every plain name would break the documented
backup commands of a044907. Answering a connected reader with errors after the deletion would miss one that is disconnected at that time.

**Fix.** As with a volume's generation, the plain name selects only the first snapshot of that name. The group's record keeps the checksums of its 128 most
recent names, and marks a snapshot that reuses one. Nodes and proxies then require the ID.

**Cost.** A script that reuses a name and builds its own URI is refused, and must use the printed one. The record grows by up to 512 bytes.

**Test.** `TestReconnectionByNameDoesNotReachALaterSnapshot` read the later snapshot without the fix.

## A volume that is created again

**Found by** a later independent test of the clients. One open image of `db+golden` read two snapshots after `db` was deleted and created again.

**Cause.** The checksums of the names were deleted with the group's record.

**Fix.** The record of the deleted volume's name keeps them, and the next volume of that name inherits them as its group's oldest. That record grows by up to 512 bytes.
A rebuild of the quorum between deletion and creation forgets them, and so does a group that already has 128 names.

**Test.** `TestPlainNameDoesNotReachSnapshotOfRecreatedVolume` fails without the fix. The script's reader now gets `EIO`.

The backup recipe built a plain URI, which is refused once a name is reused. It now takes the printed one, and `TestIncrementalBackupOfZerosAndResize` runs it with a reused name.

## Every new snapshot needs its ID

The list forgot a name after 96 to 128 others, and a reader that then reconnected with the plain name read the later snapshot.

| Option | Result |
|---|---|
| Refuse a plain name once the list is full | Breaks a backup at a volume's 129th daily snapshot, months after it was tested |
| An unbounded list | 35 KB a year with hourly snapshots, in a record that every change of the group rewrites. A rebuild of the quorum still forgets it |
| Require the ID of every new snapshot | Chosen. Only URIs that a script builds itself break, and at once. The lists are deleted |

`requires_id` has the field number of `is_name_reused`, which meant the same to nodes and proxies. Those of 91abe14 therefore enforce it during an upgrade, and it needs no format check.
A snapshot of an earlier release keeps its plain name, which no later snapshot can take.

**Test.** `TestReconnectionDoesNotReachALaterSnapshotAfter128OtherNames` reads the later snapshot without the fix.
