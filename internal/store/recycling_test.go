package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/vfs"
)

// takeData returns a copy of the result of StartRead, or nil, and releases it.
func takeData(result *pool.Buffer) []byte {
	if result == nil {
		return nil
	}
	defer result.ReleaseBuffer()
	return slices.Clone(result.Data)
}

// appendPooledRecord writes the next block of group 1. The store has the result's only reference.
func appendPooledRecord(s *Store) *pool.Buffer {
	end := getEnd(s, 1)
	buffer := pool.CopyToBuffer(makeData(uint64(end), 1))
	defer buffer.ReleaseBuffer()
	s.AppendRecord(1, &Record{
		Sequence: end + 1, Kind: KindWrite, Volume: 1, Offset: uint64(end) * BlockSizeBytes, Length: BlockSizeBytes,
		Data: buffer.Data, Checksums: ComputeBlockChecksums(buffer.Data), Buffer: buffer,
	})
	return buffer
}

func TestEvictionRecyclesABufferOnlyWithoutReaders(t *testing.T) {
	options := makeTestOptions(vfs.NewMemory())
	options.TailCacheBytes = 1
	s := openStore(t, options)
	buffer := appendPooledRecord(s)
	commitStore(t, s)
	if buffer.Data != nil {
		t.Error("an evicted buffer without readers was not recycled")
	}
	buffer = appendPooledRecord(s)
	_, err := s.lookUpBlocks(1, viewRequirement{}, func(*replicaView, *readPlan) error {
		_, err := s.CommitMutations()
		return err
	})
	requireNoError(t, err)
	if buffer.Data == nil {
		t.Error("a buffer was recycled during a lookup")
	}
}

func TestReadRecordsOutliveTheirFold(t *testing.T) {
	options := makeTestOptions(vfs.NewMemory())
	options.TailCacheBytes = 1 << 20
	s := openStore(t, options)
	buffer := appendPooledRecord(s)
	data := buffer.Data
	records, err := s.ReadRecords(1, 0, 1, 1)
	requireNoError(t, err)
	s.SetHorizon(1, 1)
	requireNoError(t, s.waitUntilApplied(s.GetPosition()))
	if &records[0].Data[0] == &data[0] || !bytes.Equal(records[0].Data, makeData(0, 1)) {
		t.Error("a record that ReadRecords returned shares a recycled buffer")
	}
	if buffer.Data != nil {
		t.Error("the buffer of a folded record was not recycled")
	}
}
