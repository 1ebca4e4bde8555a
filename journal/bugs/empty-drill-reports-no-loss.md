# An empty drill reported no loss

**Found by** an independent test of the [drills on an empty standby](drill-opens-empty-standby-without-status.md). That fix left this case open.

**Symptom.** The link to the standby was cut before a volume's first write. For about 2 s after the witness confirmed that write, a drill opened at sequence 0, read zeros and reported 0 lost writes.

**Cause.** The refusal used the controller's cached status of the owner, while the loss came from a new reply of the owner.

**Fix.** The refusal also uses that reply.

**Cost.** With intact links, 1% packet loss and a witness nearer than the standby, 2 of 30 drills right after a first synchronous flush were refused.

An owner that fails before it has reported any confirmation needed [a further fix](drill-opens-at-sequence-zero.md).

**Test.** `TestDrillRefusesEmptyStandbyRightAfterFirstConfirmation` fails without the fix. On real processes, the finder had 24 of 24 wrong answers, and its script now gets 24 refusals.
