# A `protected` volume fetches for slightly over a minute

**Found by** `TestVolumeIsProtectedAgainOnceItsFetchIsShort`, after a [change of the batches' timing](../peer-messages.md).

**Symptom.** The last volume was promoted 70.1 s after the loss of its region. The test allows `region_timeout` plus the documented 60 s. Before that change, its worst of 16 seeds took 69.7 s.

**Cause.** A volume was `protected` from an estimated fetch of exactly 60 s on. The estimate divides the backlog by the link's rate, and has no term for the seals, the relays that they interrupt, or a late detection.

**Fix.** The limit of the estimate is 55 s.

**Test.** The same test, unchanged, with 64 seeds: one failed before the fix, and none after it. The longest recovery is now 65.2 s.

**Cost.** A volume whose standby catches up stays `degraded` for about 5 s longer.
