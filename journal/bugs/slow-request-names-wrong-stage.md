# A slow request named the wrong stage

**Found by** an independent study of the burst. 74% of the slow requests on a quarter fleet named `loss_window`, where sampling showed under a third.

**Cause.** `loss_window` was the default for every durable write without a reply, also one that only waited for the event loop, for a replacement mirror or for the standby's pace. `admission` was the default for every write without a sequence.

**Fix.** `request_stage.go` tells those waits apart. Each tick also charges the elapsed time to the stage of every pending write, which gives `epochvol_write_wait_seconds_total`. A log of slow requests is biased towards the longest waits, and that sum is not. It costs a request nothing.

**Tests.** `TestStageFollowsWrite`, and `TestWaitsAreChargedToTheirStage` in the simulation.
