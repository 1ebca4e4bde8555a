# Commands succeeded without their effect

**Found by** independent tests of the control plane and of the commands.

| Symptom | Cause | Fix |
|---|---|---|
| A volume moved into a region 12 s after `region evacuate` had returned | The evacuation cancelled only automatic returns | It cancels every move into the region |
| A recorded move was dropped when the mirror took over | Every unplanned recovery cleared the target | Only a lossy failover or `volume promote` supersedes a move |
| A request with a reused `request_id` and other content succeeded, and did nothing | Records stored the bare ID, and four commands took it for their own earlier attempt | Records store a tag from the digest of the whole request, as the table of outcomes already did |

**Cost.** If a controller of the previous release applies part of a request for many groups and an upgraded one gets the retry, the tags differ. A creation then fails with `already_exists`.

**Tests.** `TestEvacuationCancelsMoveIntoItsRegion`, `TestMoveContinuesAfterPromotionOfMirror` and `TestReusedRequestIDIsNoCopyOfAnotherRequest` failed without the fix. The three original cases pass on real processes.
