# A follower that was rolled back after a seal from memory revived the old owner

**Found by** an independent test of [seals from memory](takeover-waits-for-stalled-follower.md), and again by one of the operator's tools.

**Symptom.** A follower with a hung disk answered a seal, was killed, and started as 77829a80. The old owner took a lease from it, returned an overwritten block, and acknowledged a write.

**Cause.** The next process must tell owners that it may lack a seal, and 77829a80 does not.

**Fix.** The owner enforces the rule, since it is the one process that cannot be rolled back without learning of the new epoch.

- Each grant names the grantor's incarnation, and each request repeats the highest one. A follower answers from memory only if the owner has repeated its own.
- A later grant without an incarnation comes from 77829a80. It is a lease only once the owner's directory lists a higher incarnation, and that directory arrives with the new epoch.

| Option | Result |
|---|---|
| The controller does not register such a process | Built first, and deleted. A controller that was rolled back too registered it. An upgraded one left the node `down`, without a cause in `status` |
| Answer from memory only in a cluster format 5, which 77829a80 refuses | Not built. It ends every rollback, and one node that is down during the upgrade would keep the stalled takeovers for all |
| The owner takes a grant of 77829a80 only from a listed process | Rejected on paper. Such a grant does not name its process |
| The owner remembers that the peer was upgraded | Chosen |

**Cost.** An owner takes the lease of a rolled-back follower only once a controller has told it of that restart. A follower's process answers from memory only after the owner's second request for a lease, about 200 ms later than before.

**Tests.** `test/simulation/lost_seal_test.go`, with a mutation for each rule.
