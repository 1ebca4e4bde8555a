# A leader with a blocked log stopped every failover

- **Found by:** trying another system's bug report here.
- **How it showed:** the reader of the leader's standard error stalled, and then a region was lost. Nothing failed over in 120 s, against 10.7 s otherwise.
- **Cause:** the coordinator's loop wrote its log synchronously, and Raft's heartbeats do not depend on that loop.
- **Fix:** every long-running command logs through `logqueue`. A watchdog runs a command's read barrier on the leader every 2 s, and transfers the leadership after five failures. The end of a term does not wait for its loop, so that controller can lead again.
- **Rejected:** exiting the process, which loses a voter where no supervisor restarts it. A fixed timeout, with which no controller would ever finish a load of the records that takes longer.
- **Cost:** a panic or SIGKILL can lose the lines that are still queued.
- **Tests:** `TestBlockedTargetDropsAndCountsLines`, `TestLeaderWithBlockedCoordinatorResigns` (a new active controller after 10.9 s), `TestWatchdogDoublesItsTimeoutUntilAProbeSucceeds`.
