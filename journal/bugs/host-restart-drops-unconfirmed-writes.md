# A host's restart discarded its list of lost writes

**Found by** an independent test of the clients, by reading.

**Symptom.** A host got SIGTERM between a region's loss and the failover. After its restart, the report had none of its lost writes, and nothing was logged.

**Cause.** A device's records of unconfirmed writes were only in memory. The host also ignored a device that it had closed itself, so after `attachment remove` a failed upload was neither repeated nor logged.

**Fix.** The host follows every ended device until its writes are confirmed or reported (`attach/host_journals.go`). It saves the rest when it stops, and the next run restores them as closed devices. They keep their client IDs, so a repeated upload adds nothing.

**Limit.** A stopped `attach` still loses its records. [A killed host](killed-host-loses-unconfirmed-writes.md) did too. The report then stays `open` until the old owner returns.

**Test.** `TestHostListsWritesThatWereUnconfirmedAtItsRestart` runs real processes. Its first form, with one lost write, failed without the fix. It now writes continuously, so that no write has to fall into the partition's first second.
