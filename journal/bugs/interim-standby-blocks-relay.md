# An interim standby blocked the relay

**Found by** an independent test of [the fix that added it](slow-failover-after-standby-outage.md).

**How it showed.** The standby's node returned after `node_timeout`, while the link from the owner to its region was cut. No node of that region received anything, and the recovery estimate grew beyond 180 s, against 10 s at a044907.

**Cause.** The witness offers its log only to the counted standby. That was the interim one, which lacks the older blocks and so cannot extend a prefix. The returned node could regain its role only as a learner, which needs the owner's link.

**Fix.** If the interim standby is not current, the returned node becomes the counted standby at once. The interim one retires as a witness, and relays its part of the log like any retired witness. Nothing changed on the nodes.

That rule has since been removed: the interim standby is now [a learner](dead-interim-standby-blocks-failover.md), so the returned node is counted at once in every case.

**Rejected.** Exchanging the two in every case would need no learner. But it would stop the writers if the owner reaches only the interim standby.

**Cost.** None was found. While the standby's node is still away and the link is cut, only the witness has the new writes, as at a044907.

**Tests.** `TestRelaySuppliesAStandbyThatReturnsBehindACutLink` fails without the fix. In one run of the original script, the standby had 107 of 108 MiB and the estimate was 10 s.
