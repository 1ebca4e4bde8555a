# A reboot during an outage left both remote followers in one failure domain

**Found by** an independent test of the operator's tools.

**How it showed.** One region was down, and the witness's host rebooted. The witness moved to the standby's host and stayed. The loss of that host then paused I/O for 29 s.

**Cause.** The failure domain was a preference when a follower was chosen, and no part of the target afterwards. The same held for a spare beside a witness. All 24 combinations of settings and failed region failed the new test.

**Fix.** The target separates the two whenever another domain has an available node.

| Follower | Moves |
|---|---|
| A spare | At once |
| A witness with a log | Once the standby has that log, which would not follow the role |
| A witness with a copy | If the destination has room for it. The old copy stays until the new one is complete |

If a domain with both followers is lost all the same, the witness is replaced after 3 s instead of `node_timeout`.

**A failed attempt.** The first version added a spare in the other domain and promoted it later. Three counted followers in one region are one more that each takeover must seal, and the simulation's placement check refused them.

**Cost.** A second remote copy that moves crosses the link again, and its volume is `degraded` meanwhile.

**Tests.** `TestOutageFollowersReturnToSeparateFailureDomains`, `TestEveryVolumeReachesItsCopiesAndFailureDomainsDuringAnOutage`, and four cases of `TestSharedRegionTransitions`.
