- name: loop-delay-counts-as-network
  rule: The wait in a node's own loop is no delay of its network
  test: TestBacklogOfEventLoopIsNoSlowNetwork
  edits:
    - file: internal/coordinator/health/outlier.go
      old: "delay+2*sample.LoopDelay"
      new: "delay"
- name: baseline-keeps-every-sample
  rule: A node's usual probe time is that of its last samples
  package: ./internal/coordinator/health
  test: TestPeersPastSlownessDelaysAVerdictByHalfTheBaseline
  edits:
    - file: internal/coordinator/health/baseline.go
      old: "len(b.samples) == baselineSampleCount"
      new: "false"
- name: saturated-machine-is-slow
  rule: A wait for a CPU counts as neither a slow disk nor a slow network
  package: ./internal/coordinator/health
  test: TestSaturatedMachinesAreNotSlow
  edits:
    - file: internal/coordinator/health/outlier.go
      old: "maxSchedulingDelay = 15 * time.Millisecond"
      new: "maxSchedulingDelay = 0"
- name: unbounded-scheduling-delay
  rule: A long delay of both the network and the disk is a fault
  package: ./internal/coordinator/health
  test: TestDelayOfBothNetworkAndDiskIsAFault
  edits:
    - file: internal/coordinator/health/outlier.go
      old: "roundTripExcess, maxSchedulingDelay)"
      new: "roundTripExcess)"
- name: steal-empties-node-of-busy-region
  rule: A node with CPU steal keeps its groups while its peers are busy
  test: TestNodeWithStealKeepsItsGroupsInAnOverloadedRegion
  edits:
    - file: internal/coordinator/health/contention.go
      old: "!ArePeersBusy(peers) && !sample.HasRelievedPeer"
      new: "ArePeersBusy(peers) || !sample.HasRelievedPeer"
