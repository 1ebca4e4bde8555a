# Limited volumes delay a faster limited volume of their host (open)

**Found by** an independent test of the fixes for hosts.

**How it showed.** 128 volumes at 64 KiB/s had writes of 4 MiB queued. A write to a volume of the same node with 7 MiB/s waited over 30 s.

**Cause.** A host holds a request's memory while the node throttles it, and volumes with similar limits share one part of the memory.

**Failed attempt.** One share for each pair of limits avoided this. But many shares of one stalled node then took all of the memory, and delayed the volumes of healthy regions, which is worse.

**Not tried.** The host could apply the limit before it takes the memory.

**Test.** `TestLimitedVolumesLeaveMemoryToFasterLimitedVolume` is expected to fail.
