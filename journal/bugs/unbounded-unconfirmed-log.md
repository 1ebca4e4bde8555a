# A takeover waited for every unacknowledged write

**Found by** independent tests of the protocol and of the core under load.

**Symptom.** With 192 MiB of writes queued for a link of 10 to 12 MB/s, a mirror served after 19 to 25 s instead of 6. An evacuation repeated without end.

**Cause.** A write got its sequence at the speed of the disk, and only its reply waited for the link. A new owner serves only once that whole log is confirmed.

**Fix.** A write gets its sequence only while its link's unconfirmed log is below 750 ms of the link's rate, or 1.5 MiB. The others wait in the fair order of admission.
Light groups share a further quarter of the limit.

**Failed attempt.** With the limit alone, a tenant with one volume got 112 writes beside 155 of a tenant with eight. Short logs made every group look light.
A smaller share for light groups changed nothing. A group whose writes wait for the link now counts as heavy, which gives 107 and 104.

**Cost.** A burst on an idle link reaches its rate over several round trips, and its writes wait in the NBD server's memory.
One volume on emulated links of 40 MB/s carries 38.1 to 38.4 MiB/s before and after, in three alternating runs of 10 s on a shared machine.

**What remained.** A record cannot be divided, so one write of any size passes below the limit. A takeover could wait for it: 17 s for 32 MiB at 2 MB/s.
That has [its own fix](takeover-waits-for-large-write.md).

**Test.** `TestMirrorTakesOverInTimeBehindQueuedWrites` fails without the fix. In the two original scripts, reads resume after 4.7 and 4.6 s. The evacuation moves all 8 volumes, with pauses of up to 2.2 s.

**Regression**, found by an independent test of this fix. One write of 32 MiB exceeded the limit for its whole transfer, so another volume's writes of 256 KiB
waited 16.6 s at 2 MB/s. While long logs exceed the limit by over 2 MiB, groups with up to 2 MiB now share half of the limit. The slowest such write took 0.01 s.
A takeover can wait for that much more log. `TestLargeRecordLeavesLogToOtherGroups` shows it. A [later fix](write-waits-for-larger-write.md) covers writes above 2 MiB.
