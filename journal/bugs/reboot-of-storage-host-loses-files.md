# A reboot lost files on a host that also ran their volume's node

**Found by** an independent test of the fixes of hosts.

**How it showed.** `systemctl reboot` stopped the region's only node first. The volume failed over during the sync, the device failed its I/O, and a closed file was missing.

**Cause.** The units of nodes and controllers had no order with `epochvol-attach.service`.

**Fix.** Each start of such a unit creates a transient unit that follows it and precedes the attachments. [The options](../host-destructive-steps.md#the-order-of-a-shutdown).
For a process whose data directory is on a mount with `_netdev`, that order would be a cycle, so the transient unit unmounts the devices itself.
A machine without attachments skips the command, which delayed `setup` by minutes in an emulated guest with eight nodes. The watchdog's unit runs it for the processes that have started earlier.

**Cost.** On a machine with attachments, each start runs up to four commands of systemd. At a shutdown, a node's handovers begin only after the attachments have stopped.

**Test.** `TestRebootStopsAttachmentsBeforeNodeAndController`.
