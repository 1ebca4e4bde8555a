# A rename of two controllers stalled while an omitted voter was the leader

**Found by** an independent test of [such renames](two-renamed-controllers.md), on real processes.

**Symptom.** The first successor was never admitted, commands failed, and `quorum status` said that there was no leader.

**Cause.** Only the leader began a transfer. It did not if it ran a044907, or if the same edit changed the `api_address` of the remaining voter, which it then could not poll.

**Fix.** The remaining voter polls that leader, and now requests the leadership through Raft (`replaceOmittedLeader`). While an omitted voter leads, `quorum status` names it and lists the unconfigured members. It still fails, since commands cannot reach that leader.

**Tests.** `TestOmittedLeaderWithOutdatedAddressIsReplaced` failed before the fix. `TestQuorumStatusFindsOmittedLeader` covers the status. Both original cases pass on real processes.

Renaming by an edit [was later removed](renamed-leader-keeps-voter-waiting.md), with the tests that depended on it.
