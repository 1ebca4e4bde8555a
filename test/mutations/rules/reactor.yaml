- name: deadline-expires-before-it-is-stored
  rule: A deadline whose timer fires before it is stored still wakes the handler
  package: ./internal/reactor
  test: TestExpiredDeadlineWakesWaitingHandler
  edits:
    - file: internal/reactor/socket.go
      old: "if next != nil && next.hasPassed.Load() {"
      new: "if false {"
    # The delay stands for a preemption, which a run on two cores may not get. The test passes with only this edit.
    - file: internal/reactor/socket.go
      old: "\tif previous := current.Swap(next);"
      new: "\ttime.Sleep(100 * time.Microsecond)\n\tif previous := current.Swap(next);"
- name: event-reaches-reused-descriptor
  rule: An event of a closed socket does not reach the next socket of its descriptor
  package: ./internal/reactor
  test: TestCloseEventDoesNotReachNextSocketOfDescriptor
  edits:
    - file: internal/reactor/poll.go
      old: " && s.generation == event.Pad"
      new: ""
- name: consumed-signal-is-not-repeated
  rule: A sleeping worker is signaled again after another worker has consumed its signal
  package: ./internal/reactor
  test: TestSleepingWorkerWakesAfterAnotherHasConsumedItsSignal
  edits:
    - file: internal/reactor/poll.go
      old: "r.isSignaled = false"
      new: ""
