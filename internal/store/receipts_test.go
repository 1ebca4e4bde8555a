package store

import (
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/receipt"
	"github.com/epochvol/epochvol/internal/vfs"
)

const testSessionID = 1<<63 + 7

// appendNumberedWrites appends writes whose number is their sequence plus 10.
func appendNumberedWrites(s *Store, count int) {
	for range count {
		sequence := getEnd(s, 1) + 1
		s.AppendRecord(1, fillRecord(Record{
			Sequence: sequence, Epoch: 1, Kind: KindWrite, Volume: 1, Length: BlockSizeBytes,
			Origin: receipt.Origin{SessionID: testSessionID, Number: uint64(sequence) + 10, OldestUnanswered: 11},
		}, 1))
	}
}

func requireReceipts(t *testing.T, s *Store, group GroupID, sequences ...uint64) {
	t.Helper()
	var expected []receipt.Receipt
	for _, sequence := range sequences {
		expected = append(expected, receipt.Receipt{Number: sequence + 10, Epoch: 1, Sequence: sequence})
	}
	if actual, isComplete := s.ListReceipts(group, testSessionID, 1); !isComplete || !slices.Equal(actual, expected) {
		t.Fatalf("group %d has the receipts %v with isComplete=%t, expected %v", group, actual, isComplete, expected)
	}
}

func TestReceiptsSurviveReplayAndCheckpoint(t *testing.T) {
	filesystem := vfs.NewMemory()
	s := openStore(t, makeTestOptions(filesystem))
	appendNumberedWrites(s, 4)
	s.SetHorizon(1, 2)
	s.CutReplica(1, 3, 0)
	s.AddRange(2, Range{2, 2})
	s.MergeReceipts(2, s.CopyReceipts(1, Range{1, 2}))
	commitStore(t, s)
	appendNumberedWrites(s, 1)
	requireReceipts(t, s, 1, 1, 2, 3, 4)

	s = openStore(t, makeTestOptions(filesystem.CloneAfterCrash(1, 0)))
	for range 2 {
		requireReceipts(t, s, 1, 1, 2, 3)
		requireReceipts(t, s, 2, 2)
		records, err := s.ReadRecords(1, 2, 3, 1)
		requireNoError(t, err)
		if expected := (receipt.Origin{SessionID: testSessionID, Number: 13, OldestUnanswered: 11}); records[0].Origin != expected {
			t.Fatalf("sequence 3 has the origin %+v, expected %+v", records[0].Origin, expected)
		}
		s = reopenStore(t, s)
	}
	s.CutReplica(1, 1, 0) // Below the horizon, so the replica becomes empty.
	requireReceipts(t, s, 1)
}
