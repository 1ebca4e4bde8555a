# A follower ignored its owner's log after the quorum had lacked the group

**Found by** the simulation, in one seed of `TestVolumeOfAnUnlistedGroupIsNotReportedAsAbsent`.

**How it showed.** A leader lacked a group's record, and the next one had it again. The standby then got each write only through the witness's relay, and `volume verify` failed for as long as the epoch lasted.

**Cause.** A follower that unlists a group forgets its stream. If the owner had not received that leader's assignment, it kept its epoch, and an owner repeats a stream's start only on a new session.

**Fix.** A node that lists a group again closes the owner's log session, unless that session has started the stream.

**Test.** `TestStreamStartsAgainOnceFollowerRelistsItsGroup` fails without the fix.

**Cost.** The session's other groups start their streams again once.
