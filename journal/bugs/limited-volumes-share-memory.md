# Limited volumes delayed a faster limited volume of their host

**Found by** an independent test of the fixes for hosts.

**How it showed.** 128 volumes at 64 KiB/s had writes of 4 MiB queued. A write to a volume of the same node with 7 MiB/s waited over 30 s.

**Cause.** A host holds a request's memory while the node throttles it, and volumes with similar limits share one part of the memory.

**Failed attempt.** One share for each pair of limits avoided this. But many shares of one stalled node then took all of the memory, and delayed the volumes of healthy regions, which is worse.

**Not built.** A second token bucket in the host. A node saves only 200 ms of a limit, so a large request would wait there again, with its memory.

**Fix** (`internal/attach/prepayment.go`). The host sends the owner a private command that waits for the limit in place of the request, and takes the memory after its reply.
It does so only while a quarter of the memory is in use, and only if the volume's unanswered requests would cost over 0.5 s of a limit.

**Cost.** Such a request takes one more round trip, and its connection is not read meanwhile, as at a node. Nodes of a044907 lack the command, so the delay remains until their upgrade.

**Result.** 200 volumes at 256 KiB/s had requests of 4 MiB queued. The slowest write to a volume with 7 MiB/s took 2.7 s instead of 35 s, in one run each.
The slow volumes completed 600 requests in 52 s, which is their limit, instead of 239 in 64 s.

**Test.** `TestLimitedVolumesLeaveMemoryToFasterLimitedVolume` fails without the fix. Its owner now throttles the slow volumes as a node does. It had accepted their requests and never answered, as a stalled node does.
