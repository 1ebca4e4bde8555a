package replication

import (
	"crypto/sha3"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	interruptedRecordBytes = 8 << 20
	interruptedBatchBytes  = 256 << 10
	// Each session carries a quarter of the record.
	sessionBatchCount = interruptedRecordBytes / interruptedBatchBytes / 4
)

// decodingSession passes each message to handleMessage at once.
type decodingSession struct {
	closableSession
	t             *testing.T
	handleMessage func(*Message)
}

func (s *decodingSession) SendMessage(vector *pool.Vector) {
	message, err := DecodeMessage(pool.CopyToBuffer(slices.Concat(vector.Slices...)))
	if err != nil {
		s.t.Fatal(err)
	}
	s.handleMessage(message)
}

// interruptedTransfer is the stream of one large record to a standby.
type interruptedTransfer struct {
	t       *testing.T
	stream  *stream
	standby *group
}

func startInterruptedTransfer(t *testing.T) interruptedTransfer {
	return addInterruptedTransfer(t, startSharedNode(t))
}

func addInterruptedTransfer(t *testing.T, standbyNode sharedNode) interruptedTransfer {
	ownerNode, groupCount := startSharedNode(t), len(standbyNode.groups)
	standbyNode.options.NodeName, standbyNode.identity.NodeName = "standby", "standby"
	o := ownerNode.addOwners("bulk", groupCount+1)[groupCount]
	buffer, h := pool.CopyToBuffer(sha3.SumSHAKE128(nil, interruptedRecordBytes)), &Handle{group: o.group, owner: o, volume: 1}
	h.SubmitWrite(h.PrepareWrite(&blockio.Request{Length: interruptedRecordBytes, Data: buffer.Data, Buffer: buffer}, store.KindWrite))
	ownerNode.admitWrites(0)
	ownerNode.commitAdmittedWrites()
	return interruptedTransfer{t, o.standby, standbyNode.adoptRecord(o.group.metadata.Record)}
}

// runSession delivers sessionBatchCount batches and their replies, and then ends the session.
func (x interruptedTransfer) runSession() {
	sender, e := &x.stream.peer.sender, x.standby.engine
	accepted := &link{peer: e.getPeer("owner"), lane: LaneLog}
	accepted.receiver, accepted.peer.accepted[LaneLog] = &receiver{engine: e, link: accepted}, accepted
	accepted.session = &decodingSession{t: x.t, handleMessage: func(reply *Message) { sender.applyReply(reply.header.GetLogReply()) }}
	opened := &link{peer: sender.peer, session: &decodingSession{t: x.t, handleMessage: accepted.receiver.receiveBatch}}
	for range sessionBatchCount {
		b := &batch{}
		x.stream.appendEntries(b, interruptedBatchBytes)
		sender.flow.RecordBatch(uint64(b.weight), 0)
		b.sendBatch(opened, sender.flow.GetSentBytes())
		accepted.receiver.replyFromMemory()
	}
	e.closeLink(accepted)
	sender.resetSession()
}

// The standby appends the record only if every checksum matches.
func TestLogContinuesALargeRecordInTheNextSession(t *testing.T) {
	const sessionCount = 5
	x := startInterruptedTransfer(t)
	for range sessionCount {
		x.runSession()
	}
	if x.stream.owner.confirmed != 1 {
		t.Errorf("confirmed=%d after %d sessions, expected 1", x.stream.owner.confirmed, sessionCount)
	}
}

func TestSkipOfAnExpiredPrefixStopsTheStream(t *testing.T) {
	x := startInterruptedTransfer(t)
	x.runSession()
	x.standby.engine.dropExpiredRecords(interruptedRecordLifetime)
	first := x.stream.owner.getEntry(1).record
	first.Data = nil
	x.standby.receiveData(&first)
	x.standby.applySkippedPrefix(&wire.RecordPrefix{Sequence: 1, ByteCount: interruptedBatchBytes})
	if inbound := x.standby.inbound; !inbound.isStopped || inbound.partial != nil {
		t.Errorf("isStopped=%t, expected a stopped stream without a record", inbound.isStopped)
	}
}
