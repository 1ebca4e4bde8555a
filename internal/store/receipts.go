package store

import (
	"github.com/epochvol/epochvol/internal/receipt"
	"github.com/epochvol/epochvol/internal/store/codec"
)

// A replica's receipts outlive the records that they were derived from, and are no part of the index.
// AppendRecord adds one, CutReplica removes those above the new end, and the manifest stores them.

// ListReceipts returns the result of receipt.Table.ListReceipts for the replica.
func (s *Store) ListReceipts(group GroupID, sessionID uint64, minSequence Sequence) ([]receipt.Receipt, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getReceipts(group).ListReceipts(sessionID, uint64(minSequence))
}

// FindReceipt returns the result of receipt.Table.FindReceipt for the replica.
func (s *Store) FindReceipt(group GroupID, origin receipt.Origin) (_ receipt.Receipt, exists bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getReceipts(group).FindReceipt(origin)
}

// CopyReceipts returns the replica's receipts for the sequences in r.
func (s *Store) CopyReceipts(group GroupID, r Range) *receipt.Table {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return new(s.getReceipts(group).CopyRange(uint64(r.Start), uint64(r.End)))
}

// getReceipts requires s.mutex.
func (s *Store) getReceipts(group GroupID) *receipt.Table {
	if r := s.replicas[group]; r != nil {
		return &r.receipts
	}
	return &receipt.Table{}
}

// MergeReceipts adds the receipts of writes that the replica gets as versions. The store keeps
// the pointer, and the caller must not modify the table. An empty table is not a mutation.
func (s *Store) MergeReceipts(group GroupID, receipts *receipt.Table) {
	if !receipts.IsEmpty() {
		details := &mutationDetails{receipts: receipts}
		s.addMutation(mutation{kind: mutationMergeReceipts, group: group, details: details})
	}
}

// receiptCheckInterval is the number of added receipts between two calls of receipt.LimitTables.
const receiptCheckInterval = 16384

// receiptLimiter bounds the receipts of the current or the applied replicas. The two may evict
// different sessions, since each table records its own evictions.
type receiptLimiter struct{ addedCount int }

// limitReceipts is called once m is applied to one of replicas.
func (l *receiptLimiter) limitReceipts(m *mutation, replicas map[GroupID]*replica) {
	if m.kind == mutationAppend && m.entry.origin.SessionID != 0 {
		l.addedCount++
	} else if m.kind == mutationMergeReceipts {
		l.addedCount += m.details.receipts.GetReceiptCount()
	}
	if l.addedCount < receiptCheckInterval {
		return
	}
	l.addedCount = 0
	tables := make([]*receipt.Table, 0, len(replicas))
	for _, r := range replicas {
		tables = append(tables, &r.receipts)
	}
	receipt.LimitTables(tables)
}

func readReceipts(d *codec.Decoder) receipt.Table {
	receipts, err := receipt.DecodeTable(codec.ReadIntegerList[uint64](d))
	d.RequireCondition(err == nil, "receipts")
	return receipts
}

// appendManifestReceipts adds each replica's table. A manifest of format version 1 has none.
func appendManifestReceipts(buffer []byte, replicas []*replica) []byte {
	for _, r := range replicas {
		buffer = codec.AppendIntegerList(buffer, r.receipts.EncodeTable())
	}
	return buffer
}

func readManifestReceipts(d *codec.Decoder, replicas []*replica) {
	if len(d.Data) > 0 {
		for _, r := range replicas {
			r.receipts = readReceipts(d)
		}
	}
}
