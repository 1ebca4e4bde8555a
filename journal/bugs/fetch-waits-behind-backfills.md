# A recovery's fetch waited behind backfills and client data

- **Found by:** fleet runs with faults in a burst.
- **How it showed:** volumes whose candidate lacked writes were writable after up to 63 s, although detection, seal and commit were on time. A busy survivor was declared `network_slow`.
- **Cause:** all fetches and backfills of a node shared 512 KiB of each commit, and an overloaded node makes few commits. The fetch's window grew slowly or not at all with long round trips. The verdict took the wait in the node's own loop for a delay of its network.
- **Fix, cost and measurements:** [What a recovery waits for on an overloaded node](../recovery-under-overload.md).
- **Tests:** `TestRecoveryFetchDoesNotShareTheCommitWithBackfills`, `TestRecoveryFetchOpensItsWindowDespiteLongRoundTrips`, `TestBackfillPausesWhileItsSourceSuppliesARecovery`, `TestBacklogOfEventLoopIsNoSlowNetwork`.
