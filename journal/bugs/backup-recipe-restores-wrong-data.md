# The backup recipe restored wrong data, and transferred zeros

**Found by** trying other systems' bug reports.

**How it showed.** The recipe ended with `rebase -F raw`. Repeated for a second increment, it read the first one's qcow2 file as a raw disk, without an error.
After 16 KiB of writes and either trims or a resize, it also transferred 4,096 MiB.

**The format.** The chain now starts with an empty qcow2 file over the full copy, so every increment has the same commands. A remark on the second increment would have left the mistake possible.

**Holes.** A structured read reply has a hole chunk for each run of 4 KiB blocks of zeros. The server finds them in the data. Taking them from the index would save that scan,
but a proxy would have to carry them through its device, and written zeros would still be sent.

**The recipe.** Hole chunks alone would leave the node building each zero, within the volume's bandwidth limit, and qcow2 recording 8 bytes for each block of zeros.
The recipe therefore intersects the dirty ranges with the data of both snapshots.

**Test.** `TestIncrementalBackupChain` restores each of five increments, and finds a mismatch with `-F raw`. With trims of 2 GiB an increment transferred 29 kB,
and with a resize of 3 GiB and 64 KiB more data, 94 kB.
