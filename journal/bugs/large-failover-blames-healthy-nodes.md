# A failover of 33,000 volumes blamed healthy nodes

- **Found by:** a run with 100,000 volumes on 288 nodes, and a stress test on six.
- **How it showed:** every first attempt failed with `recovery waits for an answer from node`, and the last volume took 130 s.
- **Cause:** one plan of all groups held the loop for 3.9 s, so each node's last reply was over 3 s old. The retries then waited for the placement of the healthy groups.
- **Fix:** [observed time, a queue of recoveries, and slices](../recovery-first.md).
- **Tests:** `TestLateLoopBlamesNoNode`, `TestRecoveriesDoNotWaitForThePass`, `TestLateControllerFailsOverAnIsolatedRegionAtItsFirstAttempt`, `TestLeaderStaysWhileItsOwnWorkMakesItLate`.
