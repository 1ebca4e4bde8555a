# `quorum replace` took a slow controller for a stopped one

**Found by** CI, in which `TestOperatorReplacesTheRunningLeader` failed once.

**How it showed.** `ReplaceMember` returned before the promotion of a running controller. The command then exits 0, and tells the operator to start that controller.

**Cause.** The latest poll alone decided whether the controller runs, and a poll times out after 2 s.

**Fix.** A controller runs if it has answered any poll of the command. If it stops during the command, the command now fails at its timeout.

**Why a poll timed out.** On 32 cores, the package ran 32 clusters in one process under the race detector. Four such processes were run on ten cores:

| Clusters at once | Polls that timed out, in each process | Failed tests | Peak memory |
|---|---|---|---|
| 32 | 990 to 1,344 | 11 or more | 8.5 GB |
| 4 | 0 | 0 | 1.2 GB |

The package now runs four clusters at once. No test's limits or steps changed.

**Test.** `TestReplacementWaitsForRunningControllerWhosePollsTimeOut` injects the timeouts. It failed 5 of 5 runs without the fix.

**Independent test.** It found the tests as strict as before, and no regression with stopped, paused or restarted controllers. The error for a controller that stops during the command did not say to start it, and now does.
