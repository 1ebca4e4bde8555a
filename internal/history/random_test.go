package history

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const simulatedSectorCount = 24

// simulatedRequest is an operation that has been sent, and perhaps applied, but not answered.
type simulatedRequest struct {
	operation *Operation
	isApplied bool
}

// simulatedOwner is a correct volume that applies and answers concurrent requests in random order.
type simulatedOwner struct {
	*script
	random     *rand.Rand
	connection *testConnection
	// log[i] is the write with sequence i+1.
	log     []*Operation
	pending []*simulatedRequest
}

func simulateHistory(seed uint64, stepCount int) *simulatedOwner {
	owner := &simulatedOwner{script: newScript(Volume{}), random: rand.New(rand.NewPCG(seed, 0))}
	owner.connection = owner.main
	for range stepCount {
		switch percent := owner.random.IntN(100); {
		case percent < 30 && len(owner.pending) < 16:
			owner.sendRequest()
		case percent < 98 && len(owner.pending) > 0:
			owner.advanceRequest(owner.random.IntN(len(owner.pending)))
		case percent >= 98:
			owner.changeEpoch()
		}
	}
	owner.changeEpoch()
	return owner
}

func (o *simulatedOwner) sendRequest() {
	sector, sectorCount := o.random.IntN(simulatedSectorCount-8), 1+o.random.IntN(8)
	var operation *Operation
	switch o.random.IntN(5) {
	case 0:
		operation = o.connection.zeroSectors(0, sector, sectorCount)
	case 1, 2:
		operation = o.connection.writeSectors(0, sector, sectorCount)
	default:
		operation = o.connection.addOperation(KindRead, sector, sectorCount)
	}
	o.pending = append(o.pending, &simulatedRequest{operation: operation})
}

func (o *simulatedOwner) advanceRequest(index int) {
	request := o.pending[index]
	operation := request.operation
	switch {
	case request.isApplied:
		operation.Outcome, operation.CompleteTime = OutcomeAcknowledged, o.advanceTime()
		o.pending = slices.Delete(o.pending, index, index+1)
	case operation.Kind == KindRead:
		for offset := operation.Offset; offset < operation.Offset+uint64(operation.Length); offset += SectorBytes {
			run := Run{SectorCount: 1}
			for _, write := range slices.Backward(o.log) {
				if write.Offset <= offset && offset < write.Offset+uint64(write.Length) {
					run.Content = write.WriteID
					break
				}
			}
			operation.Runs = append(operation.Runs, run)
		}
	default:
		o.log = append(o.log, operation)
		operation.Epoch, operation.Sequence = o.connection.epoch, uint64(len(o.log))
	}
	request.isApplied = true
}

// changeEpoch either loses the end of the log, or restarts the owner and resends the unanswered writes.
func (o *simulatedOwner) changeEpoch() {
	unanswered := o.pending
	o.pending = nil
	for _, request := range unanswered {
		operation := request.operation
		operation.Outcome, operation.CompleteTime = OutcomeUnknown, o.advanceTime()
		operation.Epoch, operation.Sequence, operation.Runs = 0, 0, nil
	}
	old := o.connection
	if o.random.IntN(2) == 0 {
		o.log = o.log[:max(len(o.log)-o.random.IntN(12), 0)]
		var report *Report
		o.connection, report = o.failOver(old, uint64(len(o.log)))
		report.NewRegion, o.connection.Region, report.IsForced = old.Region, old.Region, true
		return
	}
	o.connection = o.openConnection("v", old.Region, old.epoch+1, old.Generation)
	for _, request := range unanswered {
		if original := request.operation; original.Kind == KindWrite && o.random.IntN(2) == 0 {
			resent := o.connection.writeSectors(0, int(original.Offset/SectorBytes), int(original.Length/SectorBytes))
			resent.WriteID = original.WriteID
			o.pending = append(o.pending, &simulatedRequest{operation: resent})
		}
	}
}

func TestCheckerAcceptsRandomCorrectHistories(t *testing.T) {
	for seed := range uint64(500) {
		if err := checkHistories(t, simulateHistory(seed, 1000).encodeHistory(t, testStartTime)).GetError(); err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
	}
}

// A read after all other operations may return only the last surviving write, so any other acknowledged one is a violation.
func TestCheckerRejectsRandomWrongFinalReads(t *testing.T) {
	for seed := range uint64(200) {
		owner := simulateHistory(seed, 300)
		sector := owner.random.IntN(simulatedSectorCount)
		superseded := owner.connection.writeSectors(uint64(len(owner.log)+1), sector, 1)
		owner.connection.writeSectors(uint64(len(owner.log)+2), sector, 1)
		candidates := []*Operation{superseded}
		for _, write := range owner.log {
			if write.Kind == KindWrite && write.Outcome == OutcomeAcknowledged && !owner.isResent(write) {
				candidates = append(candidates, write)
			}
		}
		owner.connection.readSectors(sector, candidates[owner.random.IntN(len(candidates))])
		if checkHistories(t, owner.encodeHistory(t, testStartTime)).GetError() == nil {
			t.Fatalf("seed=%d: the wrong read of sector=%d was accepted", seed, sector)
		}
	}
}

func (o *simulatedOwner) isResent(write *Operation) bool {
	return slices.ContainsFunc(o.operations, func(other *Operation) bool { return other != write && other.WriteID == write.WriteID })
}
