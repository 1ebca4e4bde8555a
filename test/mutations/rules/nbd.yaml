- name: queued-reply-without-lease
  rule: An acknowledgement enters the socket only under a lease
  package: ./internal/nbd
  test: TestAcknowledgementIsSentOnlyUnderItsLease
  edits:
    - file: internal/nbd/server_lease.go
      old: "s.lease == nil || s.lease.IsValid()"
      new: "true"
- name: request-keeps-its-payload
  rule: An answered request returns its buffer to the pool
  package: ./internal/node
  test: TestRequestsReuseTheirMemory
  edits:
    - file: internal/nbd/server_request_pool.go
      old: "\tr.Buffer.ReleaseBuffer()\n"
      new: ""
- name: shares-leave-no-memory
  rule: A busy volume leaves memory to others
  package: ./internal/nbd
  test: TestBusyVolumeLeavesMemoryToOthers
  edits:
    - file: internal/nbd/server_budget.go
      old: "+amount+headroom <="
      new: "+amount <="
- name: shares-leave-no-connections
  rule: A tenant leaves connections to others
  package: ./internal/nbd
  test: TestTenantLeavesConnectionsToOthers
  edits:
    - file: internal/nbd/server_budget.go
      old: "!b.isWithinShare(resourceConnections, 1)"
      new: "false"
- name: shares-keep-stalled-clients
  rule: Stalled clients beyond their share lose their memory
  package: ./internal/nbd
  test: TestMemoryOfStalledTenantsIsReclaimed
  edits:
    - file: internal/nbd/server_stalls.go
      old: "\t\t\tc.resetConnection()\n"
      new: ""
- name: shares-close-any-stalled-client
  rule: A stalled client within its share keeps its connection
  package: ./internal/nbd
  test: TestStalledClientWithinItsShareStaysConnected
  edits:
    - file: internal/nbd/server_stalls.go
      old: "b.requests.overdraftBytes == 0 &&"
      new: "false &&"
- name: shares-ignore-unsent-output
  rule: A reply is charged until the socket has sent it
  package: ./internal/nbd
  test: TestBatchIsReleasedOnlyOnceItIsNearlySent
  edits:
    - file: internal/nbd/server_socket_memory.go
      old: "err := m.socket.CheckWritable()"
      new: "var err error"
- name: stalled-client-gets-reserve
  rule: Only a request whose client reads gets a host's reserve
  package: ./internal/nbd
  test: TestRequestProceedsBesideStalledClientsOfItsNode
  edits:
    - file: internal/nbd/server_request.go
      old: " && d.probeClient(ctx, granted, request)"
      new: ""
- name: reserve-ignores-payload-progress
  rule: A running client gets the reserve for a write although it reads nothing meanwhile
  package: ./internal/nbd
  test: TestWriteOfClientThatReadsNothingProceedsBesideStalledWriters
  edits:
    - file: internal/nbd/server_request_reserve.go
      old: "return end > p.initialBytes"
      new: "return false"
- name: reply-interrupts-probed-read
  rule: No reply lies between the first byte and the rest of another
  package: ./internal/nbd
  test: TestRequestProceedsBesideStalledClientsOfItsNode
  edits:
    - file: internal/nbd/server_request.go
      old: "d.connection.budget.waitUntilIdle(d.connection.openContext)"
      new: ""
- name: drain-waits-for-read
  rule: A stopping proxy waits for no read of a closed client
  package: ./internal/nbd
  test: TestDrainDoesNotWaitForAClosedClientsRead
  edits:
    - file: internal/nbd/server_closed_peer.go
      old: "return c.unansweredWriteCount.Load() > 0"
      new: "return true"
- name: client-relay-ignores-move
  rule: A snapshot's proxy follows a move during the handshake
  package: ./internal/nbd
  test: TestRelayFollowsExportThatMovesDuringHandshake
  edits:
    - file: internal/nbd/relay.go
      old: "h.dialUpstream(ctx, failure) != nil"
      new: "failure != nil"
- name: relay-accepts-any-name
  rule: A snapshot's proxy refuses the name of another export
  package: ./internal/nbd
  test: TestRelayReachesOnlyItsExport
  edits:
    - file: internal/nbd/relay.go
      old: "!slices.Contains(h.server.relay.ExportNames, name):"
      new: "name == \"unused\":"
- name: read-reply-sends-data-as-hole
  rule: A hole chunk covers only zeros
  package: ./internal/nbd
  test: TestStructuredReadSendsBlocksOfZerosAsHoles
  edits:
    - file: internal/nbd/server_read_reply.go
      old: "bytes.Equal(block, zeroBlock[:]) != isHole"
      new: "(block[0] == 0) != isHole"
- name: selected-base-unchecked
  rule: A selected base must belong to the export that is opened
  package: ./internal/nbd
  test: TestBaseThatIsRecreatedDuringTheHandshakeIsRefused
  edits:
    - file: internal/nbd/server_contexts.go
      old: "exportName == h.statusExportName &&"
      new: "false &&"
- name: closed-client-writes-after-successor
  rule: A closed client's write does not follow a later connection's
  package: ./internal/nbd
  test: TestClosedClientsWriteDoesNotFollowLaterConnectionsWrite
  edits:
    - file: internal/nbd/server_write_order.go
      old: "if o.needsProbe(c, request) {"
      new: "if false {"
- name: first-read-is-not-ordered
  rule: A closed client's write does not follow a later connection's read
  package: ./internal/nbd
  test: TestClosedRemoteClientsUnreadWriteDoesNotFollowSuccessorsRead
  edits:
    - file: internal/nbd/server_write_order.go
      old: " && !request.isFirstOfClient {"
      new: " {"
- name: first-read-ignores-reservation
  rule: A new reader does not invalidate a write's last probe
  package: ./internal/nbd
  test: TestNewReaderWaitsForTheReservationOfAProxy
  edits:
    - file: internal/nbd/server_write_order.go
      old: "number < request.clientNumber {"
      new: "number < request.clientNumber && request.Command.IsModification() {"
- name: read-overtakes-held-write
  rule: A read waits for an earlier connection's overlapping write
  package: ./internal/nbd
  test: TestSuccessorsReadWaitsForAWriteThatTheExportHolds
  edits:
    - file: internal/nbd/server_write_order.go
      old: "c.loadEarlierWrites()"
      new: ""
- name: read-overtakes-resent-write
  rule: A read also waits for the next attempt of an earlier write
  package: ./internal/nbd
  test: TestSuccessorsReadWaitsForAWriteThatTheExportHolds
  edits:
    - file: internal/nbd/server_earlier_writes.go
      old: "if mayBeResent {"
      new: "if mayBeResent && false {"
- name: closed-handles-write-is-admitted
  rule: No write gets a sequence between a handle's close and the removal of its waiting writes
  package: ./internal/replication
  test: TestClosedHandlesWritesGetNoSequence
  edits:
    - file: internal/replication/admission.go
      old: " || o.isCancellationScheduled"
      new: ""
- name: successor-overtakes-disconnection
  rule: A new connection waits for the writes before a closed client's DISC
  package: ./internal/nbd
  test: TestSuccessorReadsTheWritesBeforeAClosedClientsDisconnection
  edits:
    - file: internal/nbd/server_connection.go
      old: "c.awaitClosedPredecessors()"
      new: ""
- name: read-ahead-is-unbounded
  rule: A closed client's input is charged to its tenant
  package: ./internal/nbd
  test: TestReadAheadIsBoundedByTheTenantsSocketMemory
  edits:
    - file: internal/nbd/server_closed_peer.go
      old: "!b.memory.chargeReadAhead(cap(b.data))"
      new: "false"
- name: confirmation-covers-discarded-write
  rule: A write that a proxy discards is not executed
  package: ./internal/nbd
  test: TestConfirmationIsReadBehindRequestsWithoutMemory
  edits:
    - file: internal/nbd/forwarding_confirmation.go
      old: " && !c.discardedNumbers[writeNumber]"
      new: ""
- name: reply-is-taken-beside-request
  rule: A reply is taken only from a connection without another request
  package: ./internal/attach
  test: TestReplyIsNotTakenBesideAnotherRequest
  edits:
    - file: internal/nbd/server_taken_reply.go
      old: "c.budget.countRequests() != 1"
      new: "false"
- name: taken-reply-is-repeated
  rule: The server does not send a taken reply
  package: ./internal/attach
  test: TestChangeOfSizeWaitsOnlyForWithheldReply
  edits:
    - file: internal/nbd/server_taken_reply.go
      old: "taken.replyPart = replyNone"
      new: "_ = replyNone"
