package replication

import (
	"cmp"
	"testing"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// The sent part is only in the follower's memory, and a restarted stream sends it again.
func TestBudgetChargesTheSentPartOfAnUnconfirmedRecord(t *testing.T) {
	const recordBytes = flow.MinBudgetBytes * 2 / 3
	p := newTestPeer()
	for index, isExpected := range []bool{true, false} {
		s := newTestStream(p)
		s.owner.standby, s.owner.appended, s.fragmentBytes = s, 1, recordBytes-minQuantumBytes
		s.owner.log.pushBack(logEntry{endBytes: recordBytes})
		if isPermitted := s.acknowledgeWrite(0); isPermitted != isExpected {
			t.Errorf("record %d has isPermitted=%t, expected %t", index, isPermitted, isExpected)
		}
	}
}

func TestSessionSendsFewLargeRecordsAtOnceAndAcknowledgesNoneEarly(t *testing.T) {
	const recordBytes = maxSessionPartialBytes / 2
	n := startSharedNode(t)
	owners, standby := n.addOwners("bulk", 3), n.getPeer("standby")
	standby.record, standby.hasContact = &wire.NodeRecord{Region: "west"}, true
	n.submitWrites(owners, 1, recordBytes)
	n.commitAdmittedWrites()
	for range 4 * recordBytes / maxBatchBytes {
		standby.sender.appendReadyEntries(n.batch.resetBatch(), maxBatchBytes, 0)
		partialCount := sumOwners(owners, func(o *owner) uint64 { return uint64(min(o.standby.fragmentBytes, 1)) })
		if partialCount > 2 {
			t.Fatalf("partialCount=%d, expected at most 2", partialCount)
		}
	}
	for _, o := range owners {
		if isPermitted := o.isWithinLossWindow(1, 0); o.standby.position != 1 || isPermitted {
			t.Errorf("position=%d isPermitted=%t, expected a sent record that awaits its confirmation", o.standby.position, isPermitted)
		}
	}
}

type closableSession struct{ Session }

func (closableSession) Close() {}

func TestFollowerBoundsTheLargeRecordsOfAllOwners(t *testing.T) {
	const recordBytes = 4 << 20
	n := startSharedNode(t)
	n.options.MaxRetainedBytes = 4 * recordBytes
	startRecord := func(ownerName string) *group {
		p := n.getPeer(ownerName)
		p.record = cmp.Or(p.record, &wire.NodeRecord{Region: "west"})
		l := &link{session: closableSession{}, peer: p, lane: LaneLog}
		l.receiver, p.accepted[LaneLog] = &receiver{engine: n.Engine, link: l}, l
		g := &group{engine: n.Engine, metadata: &wire.ReplicaMetadata{}, inbound: inboundStream{receiver: l.receiver, isFlowing: true}}
		g.receiveData(&store.Record{Sequence: 1, Checksums: make([]uint32, recordBytes/store.BlockSizeBytes)})
		return g
	}
	first, second, third := startRecord("first"), startRecord("second"), startRecord("third")
	if second.inbound.partial == nil || third.inbound.partial != nil || !third.inbound.isStopped {
		t.Fatal("expected that the second record is assembled, and that the third stops its stream")
	}
	n.closeLink(first.inbound.receiver.link)
	if first.inbound.partial != nil || startRecord("third").inbound.partial != nil {
		t.Error("expected that the interrupted record keeps its memory")
	}
	n.getPeer("distant").record = &wire.NodeRecord{Region: "north"}
	distant := startRecord("distant")
	if distant.inbound.partial == nil {
		t.Error("expected that the interrupted record stops no stream of another region")
	}
	n.closeLink(distant.inbound.receiver.link)
	n.dropExpiredRecords(0) // The node no longer follows these groups.
	if startRecord("third").inbound.partial == nil {
		t.Error("expected that the end of the first group's epoch frees its record's memory for the third")
	}
}

func TestInheritedLargeRecordHasNoLagWithoutAReplyMark(t *testing.T) {
	o := startInterruptedTransfer(t).stream.owner
	o.fork, o.acknowledged = 1, 1 // As loadLog leaves them.
	if lag := o.getLag(2 * LossWindow); lag != 0 {
		t.Errorf("lag=%s, expected 0", lag)
	}
	o.group.metadata.LargeRecords = nil // The previous release has answered the write.
	if lag := o.getLag(2 * LossWindow); lag <= LossWindow {
		t.Errorf("lag=%s, expected more than %s", lag, LossWindow)
	}
}

func TestOwnerListsOnlyLargeRecordsThatItWillNeverAnswer(t *testing.T) {
	for confirmed, expectedCount := range []int{1, 0} {
		o := startInterruptedTransfer(t).stream.owner
		if sequences := o.group.listOwnedLargeRecords(); len(sequences) != 0 {
			t.Errorf("a crash would leave sequences=%v, expected none while the owner serves", sequences)
		}
		o.confirmed = store.Sequence(confirmed)
		o.noteUnansweredLargeRecords()
		if sequences := o.group.listOwnedLargeRecords(); len(sequences) != expectedCount {
			t.Errorf("confirmed=%d: sequences=%v, expected %d of them", confirmed, sequences, expectedCount)
		}
	}
}

// A rebuilt quorum can reuse an epoch. Its new owner may answer a write whose sequence the former owner has listed.
func TestOwnerOfAReusedEpochDiscardsTheSavedUnansweredWrites(t *testing.T) {
	m := startTestMirror(t)
	m.changeRecord(func(record *wire.GroupRecord) {
		record.Epoch, record.History = 2, []*wire.EpochEntry{{Epoch: 1}, {Epoch: 2}}
		record.Owner, record.Followers = &wire.Member{Node: "mirror"}, nil
		record.OwnerIncarnation = m.engine.identity.Incarnation + 1 // Another process of this node.
	})
	m.metadata.LargeRecords = &wire.LargeRecords{Epoch: 2, Sequences: []uint64{1}}
	m.saveMetadata()
	if sequences := m.describeReplica(0).LargeRecordSequences; len(sequences) != 1 {
		t.Fatalf("sequences=%v before the owner starts, expected the saved one", sequences)
	}

	m.changeRecord(func(record *wire.GroupRecord) { record.OwnerIncarnation = m.engine.identity.Incarnation })
	record := createTestWrite(1)
	record.Data = make([]byte, 2*maxSmallRecordBytes)
	record.Length, record.Checksums = 2*maxSmallRecordBytes, store.ComputeBlockChecksums(record.Data)
	m.owner.appendRecord(logEntry{record: *record})
	m.commitStore()
	m.restartAfterPowerLoss()
	m.sealEpoch()
	if sequences := m.describeReplica(0).LargeRecordSequences; len(sequences) != 0 || m.end != 1 {
		t.Errorf("after a crash, end=%d and the seal lists sequences=%v as unanswered, expected 1 and none", m.end, sequences)
	}
}
