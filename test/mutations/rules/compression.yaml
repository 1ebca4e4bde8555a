- name: compression-joins-groups
  rule: No group's data is compressed against another's
  package: ./internal/replication
  test: TestBatchCompressesOnlyOneGroupsWritesTogether
  edits:
    - file: internal/replication/batch.go
      old: "AppendSection(fragment.GroupID,"
      new: "AppendSection(0,"
- name: frames-before-format-5
  rule: A node sends frames only once every node decodes them
  package: ./internal/replication
  test: TestEncodingFollowsTheModeAndTheFormat
  edits:
    - file: internal/replication/compression.go
      old: " && e.identity.FormatVersion >= framesFormatVersion"
      new: ""
- name: compressed-backlog-has-no-wire-test
  rule: A write counts whole on the wire until its compressed size is known
  test: TestLossWindowHoldsWhenTheBandwidthFallsUnderACompressedLoad
  edits:
    - file: internal/replication/flow/compression.go
      old: "min(wireLimitBytes+creditBytes, getLimit(unitLog))"
      new: "getLimit(unitLog)"
- name: compressed-backlog-has-no-log-test
  rule: Compression never raises the budget above that of the uncompressed load
  package: ./internal/replication/flow
  test: TestCompressedBacklogPassesBothTests
  edits:
    - file: internal/replication/flow/compression.go
      old: "min(wireLimitBytes+creditBytes, getLimit(unitLog))"
      new: "wireLimitBytes+creditBytes"
- name: credit-beside-a-mirror-without-compression
  rule: A write counts with its compressed size only if the mirror would compress it too
  test: TestLossWindowHoldsBesideAMirrorThatDoesNotCompress
  edits:
    - file: internal/replication/lease.go
      old: "lacksFrames = !grant.SendsFrames"
      new: "lacksFrames = false"
- name: compression-shrinks-the-budget
  rule: The budget grows by what compression has removed from the bytes in flight
  test: TestCompressionDelaysNoReply
  edits:
    - file: internal/replication/flow/compression.go
      old: "if creditBytes == 0 {"
      new: "if true {"
- name: compression-without-credit
  rule: The default mode does not compress a timely link's log while that would lower the budget
  test: TestCompressionDelaysNoReply
  edits:
    - file: internal/replication/compression.go
      old: "s.flow.IsCongested(e.getTime())"
      new: "true"
- name: compressed-size-resumes-no-owner
  rule: A write that waits only for the compression of the backlog is answered right after it
  test: TestCompressionDelaysNoReply
  edits:
    - file: internal/replication/owner.go
      old: "o.awaitCompression(sequence, now)"
      new: "_ = now"
- name: sections-exceed-the-smallest-batch
  rule: A first transmission is no more compact than a resend in the smallest batches
  package: ./internal/compression
  test: TestResendInTheSmallestBatchesIsAsSmall
  edits:
    - file: internal/compression/encode.go
      old: "maxSectionBytes = 64 << 10"
      new: "maxSectionBytes = 128 << 10"
- name: probe-counts-log-bytes
  rule: A witness's region is sufficient only at its rate on the wire, since later writes may not compress
  test: TestLossWindowHoldsWhenTheBandwidthFallsUnderACompressedLoad
  edits:
    - file: internal/replication/flow/delivery_meter.go
      old: "unit == unitWire"
      new: "false"
