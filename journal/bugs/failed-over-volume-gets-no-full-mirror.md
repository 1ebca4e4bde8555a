# A failed-over volume with one local copy got no full mirror

**Found by** an independent test of the core protocol.

**How it showed.** A volume with `--local-copies 1` lost its owner's region, and then its new owner's node. It stayed blocked, in two cases: with two remote copies, and after a failover into its home region.

**Cause.** There were three.

- "Has failed over" was read from "is away from home".
- A complete witness counted as the end of the emergency, although the volume still lacked a remote copy.
- The former owner stayed a counted standby, which no recovery could seal. It was suspended beside a complete witness only after 3 s of downtime, and downtime does not advance in a failed region.

**Fix.** A group is displaced if it is away from home, or has a report of a failover from a region that is not active. It keeps a full mirror until it has all its remote copies. A standby in a failed region is suspended beside a complete witness.

**Cost.** The mirror's copy takes space during the outage, in the two cases that had none.

**Tests.** `TestFailedOverVolumeWithTwoRemoteCopiesSurvivesOwnerCrash`, `TestVolumeSurvivesOwnerCrashAfterFailoverIntoHomeRegion`, and `TestEveryVolumeReachesItsCopiesAndFailureDomainsDuringAnOutage`.
