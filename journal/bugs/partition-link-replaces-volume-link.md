# A partition's link replaced the link of another volume

**Found by** an independent test of the clients.

**How it showed.** With devices for `db` and `db-part1`, the link `epochvol-db-part1` led to partition 1 of `db`.

**Cause.** The suffix of a partition's link is a valid end of a volume's name.

**Fix.** `add --device` refuses the second of such a pair on one machine. For a pair that an earlier release has added, udev prefers the volume. [The options](../host-destructive-steps.md#links).

**Cost.** One of the two needs a clone under another name, or another machine. Each addition of a device reads the identifiers of the machine's devices.

**Tests.** `TestDeviceNameThatIsAPartitionsLinkIsRefused` and `TestRemovalClosesExactlyItsOwnMapping`.
