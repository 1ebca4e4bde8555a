# A renamed controller stayed a voter while another controller was down

**Found by** an independent test of the operator's tools. a044907 never removes such a voter.

**Symptom.** Nine controllers kept ten voters, and the loss of one region then left no majority.

**Cause.** Every removal waited for the configuration of every member.

**Fix.** That wait no longer applies to a voter without a connection. If the absent controller does list it, it can join again as a learner.

**Test.** `TestStoppedUnconfiguredVoterIsRemovedWhileAnotherMemberIsDown` failed without the fix, and the script that showed the bug passes.
