# A forced promotion lost more than its preview showed

**Found by** an independent test of the control plane.

**Symptom.** The preview of `promote --force` showed that every write would survive on the standby. The standby's process was restarting when the operator confirmed. The empty witness was promoted at sequence 0, and the standby then discarded its complete copy.

**Cause.** The confirmed request carried only the name and the epoch. The controller computed the fork again, and `force` accepted any result.

**Fix.** A preview returns its outcome: the last surviving sequence, whether any or confirmed writes are lost, and the unsealed followers. The command sends it back with the volume's ID, and every choice of a fork is compared with it (`checkOutcomeAccepted`). A promotion that is worse in any respect is refused. Comparing the texts of the void guarantees was considered and dropped: they contain sequences that rise while a cut-off owner writes, so the operator could never have confirmed.

**Cost.** The refusal comes after the seals. A volume whose owner still served pauses until the owner restarts its epoch or the command is repeated. An API caller that sends no `accepted_outcome` accepts any, as before.

**Tests.** `TestForcedPromotionRefusesWorseOutcomeThanItsPreview`, `TestPromotionRefusesLaterVolumeOfItsName` and `TestForcedPromotionNamesTheVolumeAndOutcomeOfItsPreview`. Each failed without the fix, and the original case passes on real processes.
