# Drills were refused while only the witness had a remote copy

**Found by** an independent test of the clients.

**Symptom.** If the link to the standby was cut before a volume's first write, every drill was refused as not complete.

**Cause.** The witness then holds the whole volume. A complete witness relays nothing, because a failover promotes it, so the standby stays empty. A drill used only the standby.

**Failed attempt.** Asking the standby what the relay had delivered changed nothing, since no relay runs.

**Second attempt, undone.** b500d44 opened the drill on that witness. An independent test then held a drill on a half-full witness while it overwrote the volume.
Rebalancing moves a witness at 87%, but drills close only at 89%, so an empty node replaced the only remote copy in 3 of 3 runs. The estimated recovery rose from 10 s to 73 to 154 s.
A drill must not weaken a volume's protection, so the refusal was the lesser fault.

**Fix.** The drill opens on that witness again, also while the owner is silent. A witness closes the drills of written groups at a fill of 70%, long before a move.

**Cost.** A drill on a witness has less room than one on a standby, and closes when the standby has replaced the witness's copy.

**Tests.** `TestDrillOpensOnWitnessThatHoldsTheOnlyRemoteCopy` was an expected failure. `TestDrillOnAWitnessClosesLongBeforeThatWouldBeReplaced` covers the limit, and `TestDrillsStayCompleteWhileTheStandbyReplacesTheWitnessCopy` the link's return.
