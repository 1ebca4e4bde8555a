# OpenSnapshot waited 30 s for a paused owner

**Found by** an independent test of the clients.

**Symptom.** A call just after the owner was paused returned after 30.7 s, although the mirror had long been serving.

**Cause.** Only reads watched for a new owner. The handshake ran until its timeout.

**Fix.** The handshake uses the same watch, and the call then dials the new owner. The same case takes 7.8 s.

**Test.** `TestOpenSnapshotFollowsReplacementOfSilentOwner` fails without the fix.
