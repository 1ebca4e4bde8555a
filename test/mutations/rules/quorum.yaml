- name: quorum-record-unverified
  rule: A record that fails its checksum is not read
  package: ./internal/quorum
  test: TestEveryFlippedBitOfStoredValueIsHarmless
  edits:
    - file: internal/quorum/checksum.go
      old: "if !isValid && !isFirstFormat && !isDelete {"
      new: "if !isValid && !isFirstFormat && isDelete {"
- name: quorum-trailer-optional
  rule: A record without a checksum is read only if it is older than every record with one
  package: ./internal/quorum
  test: TestValueWithoutTrailerIsReadOnlyBelowTheFirstCheckedRevision
  edits:
    - file: internal/quorum/checksum.go
      old: "entry.ModRevision < firstCheckedRevision && "
      new: ""
- name: entries-repeated
  rule: A stream of the quorum carries each entry once
  package: ./internal/quorum
  test: TestStaleRejectionsDoNotRepeatTheBacklog
  edits:
    - file: internal/quorum/append_filter.go
      old: "repeatTimeout = 3 * time.Second"
      new: "repeatTimeout = 3 * time.Nanosecond"
- name: entries-beside-heartbeats
  rule: The quorum's stream of heartbeats carries no backlog
  package: ./internal/quorum
  test: TestBacklogStaysOffTheStreamOfHeartbeats
  edits:
    - file: internal/quorum/append_filter.go
      old: "isHeartbeatStream := stream == nil"
      new: "isHeartbeatStream := false"
- name: lagging-member-votes
  rule: A region is not active while its quorum member has a backlog
  package: ./internal/quorum
  test: TestRegionIsNotVotingWhileItsMemberHasABacklog
  edits:
    - file: internal/quorum/member.go
      old: " || m.isPeerLagging(controller.Name)"
      new: ""
- name: retry-behind-backlog
  rule: A proposal that timed out is not retried while it is in the leader's log
  package: ./internal/quorum
  test: TestSlowEntryIsSentOnce
  edits:
    - file: internal/quorum/commit.go
      old: "server.AppliedIndex() >= lastIndex"
      new: "lastIndex > 0"
- name: no-stream-read-timeout
  rule: A quorum member replaces a silent stream
  package: ./internal/quorum
  test: TestHalfOpenStreamsAreReplaced
  edits:
    - file: internal/quorum/etcd_internals.go
      old: "corrected.DialContext, *roundTripper = nil, corrected"
      new: "*roundTripper = corrected"
- name: etcd-peer-name-unchecked
  rule: etcd accepts only the certificate of the controller that it expects
  package: ./internal/controller
  test: TestControllerRefusesAnotherProcessAtAnAddress
  edits:
    - file: internal/quorum/peer_identity.go
      old: "transport.RegisterProtocol(\"https\", named)"
      new: ""
- name: edit-renames-a-voter
  rule: A configuration that omits a voter changes no other controller
  package: ./internal/quorum
  test: TestConfigurationThatOmitsAVoterMayChangeNoOtherController
  edits:
    - file: internal/quorum/omitted_voters.go
      old: "if !slices.ContainsFunc(stored, isUnchanged) {"
      new: "if false && !slices.ContainsFunc(stored, isUnchanged) {"
- name: space-alarm-stays
  rule: The leader clears the space alarm of a database that is below its quota
  package: ./internal/quorum
  test: TestSpaceAlarmIsClearedBelowTheQuota
  edits:
    - file: internal/quorum/database_space.go
      old: "if server.isLeader() &&"
      new: "if false &&"
- name: omitted-addresses-not-saved
  rule: A member stores the addresses of the omitted voters again after a restart
  package: ./internal/quorum
  test: TestAddressesOfOmittedVotersSurviveSecondRestart
  edits:
    - file: internal/quorum/peers.go
      old: "writeObservations(observedIndexes, m.addresses)"
      new: "writeObservations(observedIndexes, m.addresses[:len(m.options.Cluster.Controllers)])"
