# A change of the home replaced the chosen standby

- **Found by:** a trial of the product from its documents.
- **How it showed:** `volume update --home north` turned an east/west volume into north/east, without a message. A standby that was rebuilt in the third region also stayed there.
- **Cause:** `--standby` only guided the first placement, and a move makes the old owner the standby.
- **Fix:** the record stores `chosen_standby_region`. `planRoles` exchanges the standby and the witness when the witness is in that region. A running substitute first completes its copy, since a region that is reachable but too slow would otherwise take the role back at once.
- **Rejected:** storing a region for every volume, which copies data across the WAN for a choice that nobody made. Keeping a returned region `resyncing` until it has its standbys back: one cut link then kept it so for good (`TestRegionWaitsForFormerStandbyThatItsOwnerHasNotReached`).
- **Cost:** a move to the third region copies the volume twice, because the former standby drops its copy as the witness.
- **Tests:** `TestUpdatePlacesStandby`, `TestStandbyReturnsToChosenRegionAfterSubstitution`.
