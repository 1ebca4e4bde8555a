# Drills were refused while only the witness had a remote copy

**Found by** an independent test of the clients.

**Symptom.** If the link to the standby was cut before a volume's first write, every drill was refused as not complete.

**Cause.** The witness then holds the whole volume. A complete witness relays nothing, because a failover promotes it, so the standby stays empty. A drill used only the standby.

**Failed attempt.** Asking the standby what the relay had delivered changed nothing, since no relay runs.

**Fix.** The drill opens on that witness. It is refused if its sequence is below the owner's last confirmed one, which means that the witness has dropped its copy meanwhile.
The drill closes when the standby has caught up and the witness is released.

**Tests.** `TestDrillOpensOnWitnessThatHoldsTheOnlyRemoteCopy` fails without the fix. `TestDrillsStayCompleteWhileTheStandbyReplacesTheWitnessCopy` covers the link's return.
No test reaches the check of the witness's sequence: the witness is released about 4 s after the standby is complete, and a status expires after 3 s.
`TestDrillRefusesStandbyThatHasReceivedNothing` still requires the empty standby's refusal. It now accepts a drill with every write on the witness.
