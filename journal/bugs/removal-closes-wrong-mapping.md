# A removal closed another volume's mapping, or kept its own

**Found by** an independent test of the clients.

**How it showed.** `remove --force` closed the mapping of a volume that had meanwhile got its `/dev/nbd0`. Without a controller it left its own mapping open, with the key. A refused removal had already closed the mapping.
In the same way, a delayed `add --key-file` whose device had failed encrypted the next volume with that number.

**Cause.** The command chose the mapping by the device's number, and the moment by its own flags and error.

**Fix.** A command formats a device or changes its mapping only while it holds the device open and that has the attachment's name. After the host's reply, whatever it is, the mapping is closed if the device has ended, and is otherwise open. [The design](../host-destructive-steps.md#closing-a-mapping).

**Cost.** `--key-file` needs `dmsetup`, on which Debian's `cryptsetup` already depends. An unforced removal runs it twice.

**Test.** `TestRemovalClosesExactlyItsOwnMapping`.
