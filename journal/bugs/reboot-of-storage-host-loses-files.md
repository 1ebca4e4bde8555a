# A reboot lost files on a host that also ran their volume's node

**Found by** an independent test of the fixes of hosts.

**How it showed.** `systemctl reboot` stopped the region's only node first. The volume failed over during the sync, the device failed its I/O, and a closed file was missing.

**Cause.** The units of nodes and controllers had no order with `epochvol-attach.service`.

**Fix.** Each start of such a unit creates a transient unit that follows it and precedes the attachments. [The options](../host-destructive-steps.md#the-order-of-a-shutdown).
A process whose data directory is on a mount with `_netdev` gets no order, so it still has the bug.
So does one that has run since before the machine's first start of `epochvol-attach`: a machine without that unit's state directory skips the command, which delayed `setup` by minutes in an emulated guest with eight nodes.
That unit could run the command too, for the processes that already run. This was not tried.

**Cost.** On a machine with attachments, each start runs up to four commands of systemd. At a shutdown, a node's handovers begin only after the attachments have stopped.

**Test.** `TestRebootStopsAttachmentsBeforeNodeAndController`.
