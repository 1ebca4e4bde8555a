# `promote --blocked` failed over a volume that was only rebooting

**Found by** an independent test of repair and of the operator's commands.

**Symptom.** A drain waited for a new witness, so a serving volume had a `blocked_reason`. Its owner and mirror rebooted, and the command ran 6 s later.
It promoted the standby, and an acknowledged write was lost. Without the drain it printed "Promoted 0 volumes" and exited 0, although the volume had no owner.

**Cause.** The command inferred a blocked recovery from three fields that mean something else: any reason, not serving, and no lag.
The planner kept a reason that it had derived from the owner's status after that status had expired.

**Fix.** The controller states the fact, as `recovery_state`. It is `blocked` only while the group needs a recovery and an attempt has ended with a `blockedError`.
The command and the warning of `status` select by it. The command names the `pending` volumes and exits 1.
A reason that no recovery has set ends with the owner's status, which also protects the earlier command line.

The same field replaces `blockedEpoch`, which stayed set after the owner had resumed. A pending clone could then be deleted at the first sign of a second failure.

**Cost.** The command refuses a controller of 77829a80, which lacks the field. `volume promote NAME` still works there.

**Tests.** `TestBlockedDrainDoesNotCountAsBlockedRecovery` and `TestPromotionOfBlockedVolumesSelectsByRecoveryState`.
