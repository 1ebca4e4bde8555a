# A reconnecting reader mixed two snapshots

**Found by** an independent test of the clients.

**How it showed.** A rotation deleted and recreated `nightly` while `qemu-img convert` read it with `reconnect-delay`. The copy exited 0 with 16 MiB of each snapshot.

**Cause.** The export name had only the snapshot's name.

**Fix.** Every printed URI, a proxy's too, has the snapshot's ID: `db+nightly@HEXID`. Nodes and proxies refuse another ID. The plain name still selects the present snapshot. Refusing it would break each script that builds its own URI, so such a script remains exposed if its reader reconnects.

**Cost.** Snapshot URIs change their form once the cluster has format version 3.

**Test.** `TestPrintedURIDoesNotReachLaterSnapshotOfSameName` fails without the fix. In one run of the script, the copy exited 1 with nothing of the second snapshot.

**Open.** `TestReconnectionByNameDoesNotReachALaterSnapshot` uses the plain name, and is expected to fail.
