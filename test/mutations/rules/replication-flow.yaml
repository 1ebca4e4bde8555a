- name: exposure-behind-backlog
  rule: Unacknowledged bytes in flight count against the budget
  package: ./internal/replication/flow
  test: TestBacklogLeavesWithinTheLossWindowAtASixteenthOfTheBandwidth
  edits:
    - file: internal/replication/flow/account.go
      old: "a.inFlightBytes + a.load.UnsentBytes"
      new: "a.load.ExposedBytes"
- name: link-never-yields
  rule: A link pauses for an older backlog to the same region
  package: ./internal/replication
  edits:
    - file: internal/replication/flow/priority.go
      old: "return b.age >"
      new: "return false && b.age >"
- name: witness-copy-is-never-deferred
  rule: A witness's copy waits while its region is late with the writes of its own standbys
  package: ./internal/replication
  edits:
    - file: internal/replication/flow/priority.go
      old: "return isLate"
      new: "return false && isLate"
- name: budget-from-short-average
  rule: A few large writes do not raise the budget
  package: ./internal/replication/flow
  edits:
    - file: internal/replication/flow/budget.go
      old: "return measured.getLoadBudgetBytes()"
      new: "return measured.getAverageBudgetBytes()"
- name: budget-without-reserve
  rule: The budget leaves time for resends
  package: ./internal/replication/flow
  edits:
    - file: internal/replication/flow/account.go
      old: "MinBudgetBytes/5"
      new: "0"
- name: short-queue-raises-budget
  rule: Only a lasting queue raises the budget at once
  package: ./internal/replication/flow
  edits:
    - file: internal/replication/flow/link.go
      old: "l.queueStartTime > StallTimeout"
      new: "l.queueStartTime > 0"
- name: guarantee-in-common-queue
  rule: A link exceeds its region's budget only after it has delivered a later batch than another
  package: ./internal/replication/flow
  edits:
    - file: internal/replication/flow/budget.go
      old: "if !l.region.hasBatchBefore"
      new: "if false && !l.region.hasBatchBefore"
- name: slow-link-has-region-budget
  rule: A link's backlog fits in its own budget too
  package: ./internal/replication/flow
  edits:
    - file: internal/replication/flow/budget.go
      old: "return hasRoom(&l.account) && "
      new: "return "
- name: burst-window-beside-exposed-write
  rule: The bytes in flight beside an exposed write are bounded by the budget
  package: ./internal/replication/flow
  edits:
    - file: internal/replication/flow/link.go
      old: "return hasBudget && "
      new: "return (hasBudget || true) && "
- name: long-budget
  rule: The budget survives a fall of the bandwidth to a sixteenth
  test: TestLossWindowHoldsWhenTheRemainingLinkIsTwelveTimesSlower
  edits:
    - file: internal/replication/flow/limits.go
      old: "BudgetTime = "
      new: "BudgetTime = 2 * "
- name: late-link-keeps-budget
  rule: A late batch halves the budget of a link without a standing queue
  package: ./internal/replication/flow
  edits:
    - file: internal/replication/flow/limits.go
      old: "lateFraction = 0.5"
      new: "lateFraction = 1.0"
- name: minimum-budget-for-each-link
  rule: A node's links to one region share their budget
  package: ./internal/replication/flow
  test: TestLinksOfANodeShareTheMinimumBudget
  edits:
    - file: internal/replication/flow/budget.go
      old: "(isIndependent || "
      new: "(isIndependent || true || "
- name: minimum-budget-for-each-region
  rule: The regions of a node's links share the minimum budget
  package: ./internal/replication/flow
  test: TestLinksOfANodeShareTheMinimumBudget
  edits:
    - file: internal/replication/flow/budget.go
      old: "return minBytes"
      new: "return max(minBytes, MinBudgetBytes)"
- name: budget-omits-sent-fragments
  rule: An exposed record counts whole until it is confirmed
  package: ./internal/replication
  test: TestBudgetChargesTheSentPartOfAnUnconfirmedRecord
  edits:
    - file: internal/replication/flow/account.go
      old: "write.ExposedBytes == 0"
      new: "true"
- name: budget-follows-catch-up
  rule: The sustained rate bounds the budget
  package: ./internal/replication/flow
  test: TestMixLeavesWithinTheLossWindowAtASixteenthOfTheLoad
  edits:
    - file: internal/replication/flow/budget.go
      old: "a != &l.account"
      new: "false"
- name: unreliable-link-exposes
  rule: A link that has stalled has no minimum budget
  test: TestOverloadedLinkThatHasStalledExposesNothing
  edits:
    - file: internal/replication/flow/budget.go
      old: "l.IsSuspended(now) || "
      new: ""
- name: suspension-ends-with-stall
  rule: A link that has stalled has no minimum budget in the next burst either
  test: TestBurstAfterAnOverloadExposesNothingOnEitherLink
  edits:
    - file: internal/replication/flow/budget.go
      old: "contactTime+suspensionTime"
      new: "contactTime+StallTimeout"
- name: witness-exposes-overload
  rule: The witness's link has no minimum budget for a load that stalls the standby's
  package: ./internal/replication/flow
  test: TestSuspensionLeavesTheMeasuredBudget
  edits:
    - file: internal/replication/flow/budget.go
      old: " || write.IsStandbySuspended"
      new: ""
- name: window-holds-exposed-bytes
  rule: Overdue writes may follow a late batch
  test: TestLargeBacklogIsSentOnItsSessionThroughAStall
  edits:
    - file: internal/replication/flow/link.go
      old: "|| l.GetInFlightBytes() <"
      new: "|| false && l.GetInFlightBytes() <"
- name: send-behind-late-batch
  rule: Only overdue writes follow a late batch while a write is exposed
  package: ./internal/replication/flow
  test: TestOnlyOverdueWritesFollowALateBatchWhileAWriteIsExposed
  edits:
    - file: internal/replication/flow/link.go
      old: "l.region.load.ExposedBytes > 0 && "
      new: "false && "
- name: silent-link-fills-window
  rule: A late link also waits for the exposed writes of its region's other links
  package: ./internal/replication/flow
  test: TestSilentLinkLeavesItsRegionsBudgetToTheOthers
  edits:
    - file: internal/replication/flow/link.go
      old: "l.region.load.ExposedBytes > 0 && "
      new: "l.load.ExposedBytes > 0 && "
- name: limit-loses-awaited-tokens
  rule: A limit keeps the tokens that accrue while a request's timer is late
  package: ./internal/replication/flow
  test: TestLateTimerLosesNoTokens
  edits:
    - file: internal/replication/flow/rate_limit.go
      old: "b.getBurst()+b.awaitedTokens"
      new: "b.getBurst()"
- name: starved-link-keeps-its-window
  rule: A link whose follower causes the delay has a larger window while a group starves
  test: TestEveryVolumeProgressesBesideABusyLinkToTheSameRegion
  edits:
    - file: internal/replication/flow/starvation.go
      old: "max(l.holdTime, l.overtakenTime)"
      new: "l.holdTime"
- name: starved-link-lengthens-shared-queue
  rule: A link that lacks bandwidth keeps its window while a group starves
  package: ./internal/replication/flow
  test: TestStarvedLinkWithATimelyFollowerKeepsItsWindow
  edits:
    - file: internal/replication/flow/starvation.go
      old: " && l.isMostOfDelay(max(l.holdTime, l.overtakenTime))"
      new: ""
- name: starved-link-ignores-region-budget
  rule: Beside an exposed write, the larger window stays within the region's budget
  package: ./internal/replication/flow
  test: TestStarvedLinkExceedsItsWindowOnlyWithinTheBudget
  edits:
    - file: internal/replication/flow/starvation.go
      old: " && hasRoom(&l.region.account)"
      new: ""
- name: guarantee-for-each-destination
  rule: A node's share of the guaranteed bandwidth is one total for all destinations
  test: TestLossWindowHoldsAtTheGuaranteeFromIdle
  edits:
    - file: internal/replication/flow/guarantee.go
      old: "max(other.load.ExposedBytes, measuredBytes)"
      new: "measuredBytes"
- name: heavy-group-uses-guarantee-on-saturated-link
  rule: On a saturated link, a heavy group has only the measured budget
  package: ./internal/replication/flow
  test: TestSaturatedLinkKeepsItsMeasuredBudgetForAHeavyGroup
  edits:
    - file: internal/replication/flow/guarantee.go
      old: "case l.isSaturated() && l.region"
      new: "case false && l.region"
- name: window-ignores-late-follower
  rule: A link's window covers the delay of a late follower
  package: ./internal/replication/flow
  test: TestWindowCoversTheDelayOfALateFollower
  edits:
    - file: internal/replication/flow/link.go
      old: "QueueTime + l.followerDelay"
      new: "QueueTime"
- name: common-queue-counts-as-route
  rule: A queue that grows with the window counts as no route
  package: ./internal/replication/flow
  test: TestNodesDoNotTakeTheirCommonQueueForARouteOrALateFollower
  edits:
    - file: internal/replication/flow/route.go
      old: "0, now+routeRetryDelay"
      new: "r.samples[0], 0"
- name: common-queue-counts-as-late-follower
  rule: A lease's wait in the path's queue counts as no delay of the follower
  package: ./internal/replication/flow
  test: TestNodesDoNotTakeTheirCommonQueueForARouteOrALateFollower
  edits:
    - file: internal/replication/flow/follower_delay.go
      old: "min(l.leaseDelay.Total, l.overtakenTime)"
      new: "l.leaseDelay.Total"
- name: unarrived-bytes-leave-backlog
  rule: Bytes leave the region's backlog only after a later batch has arrived
  package: ./internal/replication/flow
  test: TestBytesAtALateFollowerLeaveTheRegionsBacklogOnlyAfterALaterBatchHasArrived
  edits:
    - file: internal/replication/flow/follower_delay.go
      old: ">= l.region.confirmedSendTime"
      new: "< 0"
- name: whole-guarantee-behind-late-follower
  rule: Behind a late follower, a heavy group's guarantee is limited by the measured rate
  package: ./internal/replication/flow
  test: TestLateFollowerLimitsTheGuaranteeOfAHeavyGroupToItsMeasuredRate
  edits:
    - file: internal/replication/flow/guarantee.go
      old: "return min(shareBytes, "
      new: "return max(shareBytes, "
