# A cut that did no harm blocked the next failover

**Found by** an independent test of the core, in random runs with partial network faults. a044907 has both cases.

| Cut before the home region's loss | How it showed | Cause | Fix |
|---|---|---|---|
| Between the standby and the witness | The standby was promoted and had not served after 125 s | It needed the witness's lease. A witness was replaced only if it was down or leaving | A witness that does not hear an owner with no other grantor is replaced by a node that does |
| Between the active controller and the standby's region | No failover after 125 s | The controller relayed only through the third region, which was the lost one | A controller of the node's own region is the last relay |

**Not changed.** The volume is `protected` before the loss, which is now true.

**Tests.** `TestNewOwnerThatIsCutOffFromItsWitnessGetsAnother` and `TestRouterRelaysThroughTheNodesRegionIfTheThirdIsLost`. Both failed before.

**What an independent test of the fixes found.**

- Only the placement's first choice was tried as the new witness, so a cut from two of five nodes still blocked the volume. Each node is now tried, while an unnamed one hears the owner.
- A mirror that could not open connections to the witness took over after 30 s instead of 5 s, once its grants [no longer counted](heard-owner-does-not-serve.md). A promotion required every remote follower to hear the mirror, and now requires one. `TestMirrorThatReachesOneRemoteFollowerIsPromoted` failed before.
