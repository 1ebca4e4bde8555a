# A volume got no reply for over 1.5 s after its hedge had ended

**Found by** the simulation: seed 2 of `TestEveryVolumeProgressesBesideABusyLinkToTheSameRegion/CPU`.

**How it showed.** A volume with a timely standby had no reply for 1.52 s when the test stopped. The longest such time in 15 other seeds was 0.8 s.

**Cause.** The link to a late follower took nine tenths of the path to the standby's region, and the timely link carried about 8 records a second for six groups. Three of those were hedged.
Their witness was deactivated with four records each in flight, and then confirmed them. The next write of each group had to follow those four on the standby's link, and the witness no longer got it.

**Fix.** The witness gets the log again once a write has waited 500 ms behind confirmed log that the link to a timely standby has not sent (`isDelayedByConfirmedLog`).

**Test.** That seed fails without the fix. With it, the first 16 seeds pass. The longest time in seed 2 is 1.46 s, so the margin is small: the replies then follow the standby's pace, and the timely link's small share of the path remains.

**Failed attempts.**
- Sending such a group's records ahead of the fair turns after 500 ms. The link lacked the bandwidth for three groups, and the seed still failed.
- The same hedge for late standbys too. A heavy volume of seed 4 then waited over 5 s, instead of 4.0 s.

**Cost.** Such a group's log also goes to the witness, for at least a second.
