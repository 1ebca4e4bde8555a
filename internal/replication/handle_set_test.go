package replication

import (
	"errors"
	"testing"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/costgrowth"
)

func openTestHandle(t *testing.T, o *owner, connection Connection) *Handle {
	g := o.group
	target := Target{GroupID: uint64(g.id), Volume: g.metadata.Record.Volumes[0]}
	h, err := o.engine.OpenHandle(target, connection, func() {})
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func submitBlock(h *Handle, onComplete func(*blockio.Request)) {
	buffer := pool.AllocateBuffer(store.BlockSizeBytes)
	request := &blockio.Request{
		Command: blockio.CommandWrite, Length: store.BlockSizeBytes, Data: buffer.Data, Buffer: buffer,
		OnComplete: onComplete,
	}
	h.SubmitWrite(h.PrepareWrite(request, store.KindWrite))
}

func TestCostOfAHandleIsIndependentOfTheOtherHandles(t *testing.T) {
	for name, startRequest := range map[string]func(*Handle){
		"idle":      func(*Handle) {},
		"waiting":   func(h *Handle) { submitBlock(h, nil) },
		"throttled": func(h *Handle) { h.ThrottleRequest(blockio.CommandRead, 1<<20, func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			costgrowth.RequireConstantCost(t, func(handleCount int) func() {
				o := startSharedNode(t).addOwners("", 1)[0]
				o.group.openLimiter(1).applyRecord(&wire.VolumeRecord{MaxIops: 1})
				var sessionID uint64
				openHandle := func() *Handle {
					sessionID++
					h := openTestHandle(t, o, Connection{SessionID: sessionID})
					startRequest(h)
					return h
				}
				for range handleCount {
					openHandle()
				}
				return func() {
					openHandle().Close()
					o.sendSequenceNotices()
				}
			})
		})
	}
}

func TestClosedHandlesWritesGetNoSequence(t *testing.T) {
	n := startSharedNode(t)
	o := n.addOwners("", 1)[0]
	closed, open := openTestHandle(t, o, Connection{}), openTestHandle(t, o, Connection{})
	var result error
	submitBlock(closed, func(request *blockio.Request) { result = request.Err })
	submitBlock(open, nil)
	closed.Close()
	n.admitWrites(0)
	o.cancelWrites() // The loop runs no callback.
	n.admitWrites(0)
	if !errors.Is(result, blockio.ErrDisconnected) || o.appended != 1 {
		t.Errorf("result=%v appended=%d, expected a disconnection and one sequence", result, o.appended)
	}
}
