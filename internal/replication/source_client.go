package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// sourceClient reads from one peer's replicas, for backfill, recovery, verification and repair.
type sourceClient struct {
	link         *link
	calls        []*sourceCall
	lastNumber   uint64
	progressTime time.Duration
	// backfillTime paces the scans that this node serves to the peer while the live log needs the link.
	backfillTime time.Duration

	rate rateMeter
	// A recovery does not wait for relays or for copies of archives.
	recoveryFetches, backgroundFetches fetchQueue
}

type sourceCall struct {
	number uint64
	wake   func()
	// reply stays nil if the session ends first.
	reply *Message
}

// sourceResult is a decoded wire.SourceReply.
type sourceResult struct {
	*wire.SourceReply
	versions  []store.Version
	records   []*store.Record
	dataBytes int
}

var errReplicaChanged = errors.New("the replica changed its epoch or role")

func (c *sourceClient) runTick(p *peer, now time.Duration) {
	c.rate.advanceTime(now, len(c.calls)+c.recoveryFetches.runningCount+c.backgroundFetches.runningCount > 0)
	silence := now - c.progressTime
	if silence > sourceTimeout || len(c.calls) > 0 && silence > isolationTimeout && p.heartbeatStartTime != 0 && p.getSilence(now) > isolationTimeout {
		p.engine.closeLink(c.link)
	}
}

// getSourceLink returns the session of the peer's sourceClient, which it opens if there is none.
func (p *peer) getSourceLink() *link {
	if c := &p.source; c.link == nil {
		c.link, c.progressTime = p.openLink(LaneBulk), p.engine.getTime()
	}
	return p.source.link
}

func (c *sourceClient) resetSession() {
	calls := c.calls
	c.link, c.calls = nil, nil
	for _, call := range calls {
		call.wake()
	}
}

func (c *sourceClient) applyReply(now time.Duration, message *Message) {
	number := message.header.GetSourceReply().RequestNumber
	if index := slices.IndexFunc(c.calls, func(call *sourceCall) bool { return call.number == number }); index >= 0 {
		c.rate.addBytes(len(message.payload))
		call := c.calls[index]
		c.calls, c.progressTime, call.reply = slices.Delete(c.calls, index, index+1), now, message
		call.wake()
	}
}

// callSource sends request for the group's epoch to node. It returns errReplicaChanged
// if the reply no longer applies to this replica.
func (g *group) callSource(task *eventloop.Task, node string, request *wire.SourceRequest) (*sourceResult, error) {
	e := g.engine
	p, changeCount := e.getPeer(node), g.changeCount
	if p.record == nil || !e.IsReady() {
		return nil, fmt.Errorf("read from node %s: it is not in the list of nodes", node)
	}
	c := &p.source
	if len(c.calls) == 0 {
		c.progressTime = e.getTime()
	}
	c.lastNumber++
	call := &sourceCall{number: c.lastNumber}
	request.RequestNumber, request.GroupId, request.Epoch = call.number, uint64(g.id), uint64(g.getEpoch())
	task.AwaitCallback(func(wake func()) {
		call.wake = wake
		c.calls = append(c.calls, call)
		p.getSourceLink().sendMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_SourceRequest{SourceRequest: request}}, nil)
	})
	switch {
	case g.changeCount != changeCount:
		return nil, errReplicaChanged
	case call.reply == nil:
		return nil, fmt.Errorf("read from node %s: the session ended", node)
	}
	result := &sourceResult{SourceReply: call.reply.header.GetSourceReply(), versions: call.reply.versions, dataBytes: len(call.reply.payload)}
	if result.Error != "" {
		return nil, fmt.Errorf("read from node %s: %s", node, result.Error)
	}
	for index := range call.reply.fragments {
		result.records = append(result.records, call.reply.fragments[index].record.DetachRecord())
	}
	return result, nil
}
