# Elections depended on stale addresses

**Found by** independent tests of the control plane and of the operator's tools.

**Symptom.** Two followers got a new `quorum_address`, and elected no leader after the loss of the third. Turning on TLS left all three without a leader.

**Cause.** Members dialed the URLs in Raft's membership. Only a leader can change those, and it took them from the configuration that it had read at its start.

**Fix.** Each controller announces its URL in its answer to the polls. A member dials that address, with the scheme of its own configuration, and proposes its own URL for the membership. Sending the URL with the request for admission was rejected, since that needs a leader too.

**Cost.** None. A changed address no longer causes a replacement. Controllers that exchange addresses keep their old URLs in the membership, because etcd refuses a duplicate.

**Test.** `TestFollowersWithNewAddressesElectALeader`, `TestQuorumElectsALeaderAfterEveryAddressHasChanged`, `TestQuorumElectsALeaderAfterTLSIsTurnedOn`. On real processes the first case fails over in 11 s.
