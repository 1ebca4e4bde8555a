# A client of the empty export name reconnects to another volume

**Found by** an independent test of the clients. a044907 does the same.

**How it shows.** QEMU with `reconnect-delay` uses a proxy's socket without an export name. `attach db` stops, and `attach other` takes that socket.
The guest's next write overwrote flushed data of `other` in 2 of 2 runs. With the printed URI, the write fails and `other` is intact.

**Cause.** A proxy accepted the empty name for any volume in generation 1, as the manual of a044907 promised.

**Why it first seemed inherent.** Two histories give the new proxy the same handshake. In one, a client of `db` reconnects, and must be refused. In the other, a new client
opens `other` by the empty name, and must be served. NBD does not mark a reconnection, and even the process can be the same, if a running QEMU adds a disk.
Refusing the empty name would break the programs that follow that manual. Remembering each address's volume would still refuse the second history.

**Fix.** That argument assumed that every old name stays valid. The empty name is now accepted only on a Unix socket whose file is `NAME` or `NAME.sock`, and still only
in generation 1. No two volumes qualify for one path, and the manual's socket does. Refusing the empty name everywhere would have broken those programs without a gain.

**Cost.** A client that uses the empty name over TCP, or on another path, is refused at once. The refusal has the correct name.

**Test.** `TestEmptyExportNameDoesNotReachAnotherVolume` opens the other volume without the fix.
