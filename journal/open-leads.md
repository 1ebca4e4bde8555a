# Leads that nobody has confirmed

Independent tests of the fixes reported these. Each was seen once without a control, or only read.

| Area | Lead | Suspected place |
|---|---|---|
| Memory | Under a cap of 1 GiB, a node's resident memory peaked at 550 MiB, 38 MiB above the documented margin. No process ran out of memory | Go's limit is soft, and omits the binary's pages |
| Flow | During a link cut, some volumes wrote a third of what they did before the fix of starvation (one run each) | `findAdmittingStream` |
| Drills | A full node ranks its drills by records, so one that retains 4 KiB can close before the one that fills it (6 of 6 runs) | The order should use bytes |
| Placement | With mirrors' heartbeats in the fleet model, one node's share of a rebuild is 0.22, against the test's limit of 0.20 | `TestLostNodeIsRebuiltByManyNodes` |

Reviews found these tests less strict than at a044907:

- Some cases of `TestMixIsRarelyThrottledOnAHealthyLink` and `TestFewLightWritesAreThrottled` allow more throttling, which is the cost of the smaller budget.

They also found these gaps:

- The tests of failovers on full nodes pass if a witness drops its confirmed range with an abandoned fetch, or without `hasReserve`.

## From an independent test of full nodes
None of these has been reproduced.

- Seen once: with both followers' filesystems filled during a burst, a trim that would free the standby waited at least 10 s behind writes that no follower could store.
- By reading: three warnings use the capacity of a node's registration, which is stale after a start on a full filesystem.
- By reading: `endUnstorableRequests` ignores `waitingWrites`.
