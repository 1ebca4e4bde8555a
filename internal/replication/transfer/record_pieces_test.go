package transfer

import (
	"bytes"
	"crypto/sha3"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const testPieceCount = 4

// startPairWithLargeRecord returns an empty standby, and the data of its owner's only record.
func startPairWithLargeRecord(t *testing.T) (standby *testNode, data []byte) {
	owner, standby := startNodePair(t, 0)
	data = sha3.SumSHAKE128(nil, testPieceCount*minPieceBytes-store.BlockSizeBytes)
	record := createWrite(1, 0)
	record.Data, record.Length, record.Checksums = data, uint64(len(data)), store.ComputeBlockChecksums(data)
	owner.AppendRecord(record)
	owner.AwaitDurable(nil)
	return standby, data
}

func TestLargeRecordContinuesInTheNextSession(t *testing.T) {
	for _, otherCount := range []int{0, 2 * maxPartialRecordCount} {
		checkLargeRecordContinues(t, otherCount)
	}
}

// checkLargeRecordContinues reads a record beside otherCount interrupted ones.
func checkLargeRecordContinues(t *testing.T, otherCount int) {
	standby, data := startPairWithLargeRecord(t)
	for range otherCount {
		other := &partialRecord{source: standby.source, pieces: [][]byte{data}, isIdle: true, expiry: pieceLifetime}
		standby.manager.partialRecords = append(standby.manager.partialRecords, other)
	}
	standby.runTask(func(task *eventloop.Task) {
		for sessionCount := 1; sessionCount <= testPieceCount; sessionCount++ {
			standby.failingRequestNumber = standby.requestCount + 2 // Each session carries one reply.
			if text := standby.recoverFirstRecord(task); text == "" && sessionCount == 1 {
				t.Error("the first reply has the whole record, expected a piece")
			}
		}
	})
	standby.expectCopy(1)
	stored, err := standby.store.ReadBlocks(testGroupID, testVolumeID, 1, uint64(len(data)/store.BlockSizeBytes), 1)
	if isEqual, partialCount := bytes.Equal(stored, data), len(standby.manager.partialRecords); !isEqual || partialCount > otherCount {
		t.Errorf("error=%v isEqual=%t partialCount=%d, expected the record and no pieces", err, isEqual, partialCount)
	}
}

func TestPiecesOfAnAbandonedReadExpire(t *testing.T) {
	standby, _ := startPairWithLargeRecord(t)
	standby.failingRequestNumber = 2
	standby.runTask(func(task *eventloop.Task) {
		standby.recoverFirstRecord(task)
		for _, expected := range []int{1, 0} {
			if standby.source.RunTick(standby.loop.now); len(standby.manager.partialRecords) != expected {
				t.Errorf("partialCount=%d at %s, expected %d", len(standby.manager.partialRecords), standby.loop.now, expected)
			}
			task.SleepFor(pieceLifetime)
		}
	})
}

func TestRecordsBeyondTheLimitOfPartialOnesWaitForTheirTurn(t *testing.T) {
	const callCount = 2 * maxPartialRecordCount
	standby, data := startPairWithLargeRecord(t)
	standby.runTaskOnSlowLink(func(task *eventloop.Task) {
		task.RunParallel(callCount, callCount, func(task *eventloop.Task, _ int) {
			request := &wire.SourceRequest{Operation: wire.SourceOperation_SOURCE_OPERATION_RECORDS, Through: 1}
			if result, err := standby.group.CallSource(task, "owner", request); err != nil || !bytes.Equal(result.DecodedRecords[0].Data, data) {
				t.Errorf("error=%v, expected the whole record", err)
			}
			hasOnePiece := func(partial *partialRecord) bool { return len(partial.pieces) == 1 }
			if count := len(slices.DeleteFunc(slices.Clone(standby.manager.partialRecords), hasOnePiece)); count > maxPartialRecordCount {
				t.Errorf("partialCount=%d, expected at most %d", count, maxPartialRecordCount)
			}
		})
	})
}

// One source has a placeholder for the block in which the requested size ends.
func TestPiecesOfTwoSourcesDoNotShareABlock(t *testing.T) {
	const maxBytes = minPieceBytes + 100
	record := &store.Record{Data: sha3.SumSHAKE128(nil, 2*minPieceBytes)}
	record.Checksums = store.ComputeBlockChecksums(record.Data)
	damaged := &store.Record{Data: bytes.Clone(record.Data), Checksums: record.Checksums}
	clear(damaged.Data[minPieceBytes:][:store.BlockSizeBytes])

	var partial partialRecord
	var result *Result
	for _, source := range []*store.Record{record, damaged} {
		result = &Result{SourceReply: &wire.SourceReply{}, DecodedRecords: []*store.Record{source}}
		CutToPiece(&wire.SourceRequest{MaxBytes: maxBytes, RecordOffset: new(uint32(partial.countBytes()))}, result)
		partial.pieces = append(partial.pieces, result.RecordPiece)
	}
	if err := partial.joinPieces(result); err != nil {
		t.Fatal(err)
	}
	if joined := result.DecodedRecords[0].Data; !bytes.Equal(joined, record.Data) && !bytes.Equal(joined, damaged.Data) {
		t.Error("a block of the joined record has bytes of both sources")
	}
}
