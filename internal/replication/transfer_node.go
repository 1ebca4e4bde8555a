package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func (e *Engine) newTransferManager() *transfer.Manager {
	return transfer.NewManager(transfer.Options{
		Allocator: e.allocator,
		Node:      transferNode{e}, Scheduler: e.scheduler, Store: e.store, Logger: e.logger,
		StateChanged: &e.stateChanged, NodeName: e.options.NodeName,
		BackfillBytesPerSecond: e.options.BackfillBytesPerSecond,
	})
}

// transferNode implements transfer.Node.
type transferNode struct{ engine *Engine }

func (n transferNode) AwaitDurable(task *eventloop.Task)  { n.engine.awaitDurable(task) }
func (n transferNode) AwaitLogSpace(task *eventloop.Task) { n.engine.awaitSpace(task) }
func (n transferNode) CheckStoreError(err error) error    { return n.engine.checkStoreError(err) }

func (n transferNode) IsReady() bool { return n.engine.IsReady() }
func (n transferNode) HasClients() bool {
	return n.engine.tickCount < n.engine.sharing.clientEndTickCount
}
func (n transferNode) GetCommittedLogBytes() int   { return n.engine.commit.startedLogBytes }
func (n transferNode) GetNextCommitNumber() uint64 { return n.engine.commit.startCount }

func (n transferNode) AwaitCommitStart(task *eventloop.Task) {
	task.AwaitCallback(func(resumeTask func()) {
		n.engine.commit.startCallbacks = append(n.engine.commit.startCallbacks, resumeTask)
		n.engine.callWhenDurable(func() {})
	})
}

// recordClientActivity follows a client's read, and a write that the node stores in any role.
func (e *Engine) recordClientActivity() { e.sharing.clientEndTickCount = e.tickCount + sharedTickCount }

func (n transferNode) AwaitReadTurn(task *eventloop.Task, costBytes int) {
	n.engine.awaitReadTurn(task, costBytes)
}

func (n transferNode) GetSource(nodeName string) *transfer.Source {
	return n.engine.getPeer(nodeName).source
}

func (n transferNode) FindGroup(id store.GroupID) *transfer.Group {
	if g := n.engine.groups[id]; g != nil {
		return g.transfer
	}
	return nil
}

// transferPeer implements transfer.Peer.
type transferPeer struct{ *peer }

func (p transferPeer) CanConnect() bool { return p.record != nil && p.engine.IsReady() }
func (p transferPeer) IsRemote() bool   { return p.isRemote() }
func (p transferPeer) CloseSession()    { p.engine.closeLink(p.sourceLink) }

func (p transferPeer) SendRequest(request *wire.SourceRequest) {
	message := &wire.PeerMessage{Kind: &wire.PeerMessage_SourceRequest{SourceRequest: request}}
	l := p.getSourceLink()
	if request.AcceptsNextEpoch {
		p.engine.attachKnownBlocks(l, request)
	}
	l.sendMessage(message, nil)
}

func (p transferPeer) GetPartialBytes() int {
	if p.sourceLink == nil {
		return 0
	}
	return p.sourceLink.session.GetPartialBytes()
}

func (p transferPeer) IsUnreachable(now time.Duration) bool {
	return !p.isReachable(now) && p.heartbeatStartTime != 0
}

func (p transferPeer) IsDisconnected(now, callSilence time.Duration) bool {
	return p.heartbeatStartTime != 0 && min(callSilence, p.getSilence(now)) > isolationTimeout
}

func (p transferPeer) GetLogLoad() (time.Duration, float64) {
	if p.isRepairPreempted(p.engine.getTime()) {
		return LossWindow, 0 // A long queue, and no rate of which a backfill could get a share.
	}
	return p.sender.flow.GetQueueDelay(), p.sender.flow.GetBytesPerSecond()
}

// getSourceLink returns the session of p.source, which it opens if there is none.
func (p *peer) getSourceLink() *link {
	if p.sourceLink == nil {
		p.sourceLink = p.openLink(LaneBulk)
		p.source.ResetIdleTime()
	}
	return p.sourceLink
}

// serveSource answers a peer's read from a replica.
func (e *Engine) serveSource(l *link, request *wire.SourceRequest) {
	l.blocks.addReaderDigests(request.KnownBlockDigests, e.getTime())
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		var result *transfer.Result
		if l.isSourceUnregistered {
			result = e.readUnregisteredTail(task, l, request)
		} else {
			result = l.peer.source.ServeRequest(task, request, l.session.GetQueuedBytes)
		}
		var records batch
		for _, record := range result.DecodedRecords {
			records.appendFragment(createFirstFragment(record), record.Data, record.Buffer)
		}
		result.Records = &records.header
		for _, version := range result.DecodedVersions {
			result.Versions = append(result.Versions, &wire.BlockVersion{
				VolumeId: uint32(version.Volume), Block: version.Block, BlockCount: version.BlockCount,
				Sequence: uint64(version.Sequence), Checksums: version.Checksums,
			})
			records.appendPayload(version.Data, nil)
		}
		if request.AcceptsOmittedBlocks && l.blocks.readerDigests != nil {
			records.payload = l.blocks.omitKnownBlocks(result.SourceReply, records.payload)
		}
		reply := &wire.PeerMessage_SourceReply{SourceReply: result.SourceReply}
		l.sendMessage(&wire.PeerMessage{Kind: reply}, records.payload)
	})
}

// decodeSourceReply returns a result that refers to the buffer of message.
func decodeSourceReply(message *Message) *transfer.Result {
	result := &transfer.Result{
		SourceReply:     message.header.GetSourceReply(),
		DecodedVersions: message.versions, DataBytes: len(message.payload),
	}
	for index := range message.fragments {
		record := message.fragments[index].record.DetachRecord()
		result.DecodedRecords = append(result.DecodedRecords, record)
	}
	return result
}
