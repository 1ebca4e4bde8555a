# An interim standby kept a volume away from its region

**Found by** a test of the [takeover beside a stalled mirror](takeover-waits-for-stalled-follower.md) on real processes, with three nodes in a region.

**How it showed.** The owner was killed, and its mirror's disk hung for 32 s. The mirror then worked and had a whole copy. But one or two of 12 volumes were still `degraded`, and served from the other region, after up to 100 s.

**Cause.** At `node_timeout` the former owner's substitute was chosen. The former mirror is preferred, but was still down, so the third node became an interim standby, which holds only the log. No later plan repeated the choice before `rebuild_delay`.

**Fix.** The interim standby gives way once a retired copy in its region can resume (`reconciler/standby_node.go`).

**Cost.** The interim standby's log is discarded, and that copy receives the same changes again.

**Test.** `TestVolumeReturnsAfterTheStallOfItsMirror` fails without the fix, with the longer stall.
