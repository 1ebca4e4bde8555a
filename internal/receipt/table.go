// Package receipt remembers which sequence each recent write of a client session got, so that an
// owner can answer a resent write without applying it again.
//
// A client numbers its writes, and states with each one which earlier writes have been answered.
// That Origin is part of the log record, so every replica derives the same Table from its log.
// The package does no I/O.
package receipt

import (
	"cmp"
	"slices"
)

// A Table that exceeds either bound evicts the session that has not written for longest.
const (
	// MaxSessionCount bounds the sessions of one group.
	MaxSessionCount = 1024
	// MaxReceiptCount bounds the receipts of one group, at 24 bytes each.
	MaxReceiptCount = 1 << 17
)

// WindowWriteCount bounds a session's writes from its oldest unanswered one through its newest one.
// The NBD server refuses a write beyond that, so a Table keeps no receipt below the window.
const WindowWriteCount = 2048

// maxSpareReceiptCount is the capacity that a session keeps beyond four times its receipts.
const maxSpareReceiptCount = 64

// Origin identifies a write by its client. The zero value is that of a write that is never resent.
type Origin struct {
	SessionID uint64
	// Number counts the session's writes from 1. A resent write keeps it.
	Number uint64
	// OldestUnanswered is at most Number. The client resends no write with a lower number.
	OldestUnanswered uint64
}

// Receipt says that the write Number of a session is in the log.
type Receipt struct{ Number, Epoch, Sequence uint64 }

// Table holds the receipts of one replica. The zero value is empty. It is not safe for concurrent use.
type Table struct {
	// sessions is sorted by id.
	sessions     []session
	receiptCount int
	// evictedThrough is at least the sequence of every evicted receipt, and 0 if there is none.
	evictedThrough uint64
}

type session struct {
	id uint64
	// receipts is sorted by Number, and is not empty. A refused write leaves a gap.
	receipts []Receipt
	// allocatedCount is the length of the array behind receipts, including its dropped prefix.
	allocatedCount int
}

func (t *Table) searchSessions(sessionID uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(t.sessions, sessionID, func(s session, id uint64) int {
		return cmp.Compare(s.id, id)
	})
}

func (s *session) searchReceipts(number uint64) (index int, exists bool) {
	if count := len(s.receipts); count == 0 || s.receipts[count-1].Number < number {
		return count, false
	}
	return slices.BinarySearchFunc(s.receipts, number, func(r Receipt, number uint64) int {
		return cmp.Compare(r.Number, number)
	})
}

// AddWrite adds the receipt of a write, and drops those that its client no longer needs.
// Writes may be added in any order, and more than once.
func (t *Table) AddWrite(origin Origin, epoch, sequence uint64) {
	if origin.SessionID == 0 {
		return
	}
	sessionIndex, exists := t.searchSessions(origin.SessionID)
	if !exists {
		t.sessions = slices.Insert(t.sessions, sessionIndex, session{id: origin.SessionID})
	}
	s := &t.sessions[sessionIndex]
	t.receiptCount -= len(s.receipts)
	s.dropAnswered(origin)
	s.insertReceipt(Receipt{origin.Number, epoch, sequence})
	t.receiptCount += len(s.receipts)
	for len(t.sessions) > MaxSessionCount || t.receiptCount > MaxReceiptCount {
		t.evictOldestSession()
	}
}

// getWindowStart returns the lowest number that can be unanswered once the write number has been sent.
func getWindowStart(number uint64) uint64 { return number - min(number, WindowWriteCount-1) }

func (s *session) dropAnswered(origin Origin) {
	oldestUnanswered := max(origin.OldestUnanswered, getWindowStart(origin.Number))
	for len(s.receipts) > 0 && s.receipts[0].Number < oldestUnanswered {
		s.receipts = s.receipts[1:]
	}
}

func (s *session) insertReceipt(r Receipt) {
	count := len(s.receipts)
	index, exists := s.searchReceipts(r.Number)
	if exists || count > 0 && r.Number < getWindowStart(s.receipts[count-1].Number) {
		return
	}
	if count == cap(s.receipts) || s.allocatedCount > 4*count+maxSpareReceiptCount {
		s.allocatedCount = 2*count + 8 // A short, moving window would otherwise allocate for every write.
		s.receipts = append(make([]Receipt, 0, s.allocatedCount), s.receipts...)
	}
	s.receipts = slices.Insert(s.receipts, index, r)
}

func (s *session) getLastSequence() uint64 { return s.receipts[len(s.receipts)-1].Sequence }

func (t *Table) evictOldestSession() (freedBytes int) {
	oldest := slices.MinFunc(t.sessions, func(a, b session) int {
		return cmp.Compare(a.getLastSequence(), b.getLastSequence())
	})
	for _, evicted := range oldest.receipts {
		t.evictedThrough = max(t.evictedThrough, evicted.Sequence)
	}
	t.receiptCount -= len(oldest.receipts)
	index, _ := t.searchSessions(oldest.id)
	t.sessions = slices.Delete(t.sessions, index, index+1)
	return oldest.countBytes()
}

// ListReceipts returns a copy of a session's receipts, sorted by Number. isComplete is false if
// one with a sequence of at least minSequence may have been evicted.
func (t *Table) ListReceipts(sessionID, minSequence uint64) (receipts []Receipt, isComplete bool) {
	if index, exists := t.searchSessions(sessionID); exists {
		receipts = slices.Clone(t.sessions[index].receipts)
	}
	return receipts, t.evictedThrough < minSequence
}

// FindReceipt returns the receipt of the write origin.
func (t *Table) FindReceipt(origin Origin) (_ Receipt, exists bool) {
	if sessionIndex, hasSession := t.searchSessions(origin.SessionID); hasSession {
		s := &t.sessions[sessionIndex]
		if index, exists := s.searchReceipts(origin.Number); exists {
			return s.receipts[index], true
		}
	}
	return Receipt{}, false
}

// CopyRange returns what t knows about the sequences (after, through].
func (t *Table) CopyRange(after, through uint64) Table {
	var copied Table
	if t.evictedThrough > after {
		copied.evictedThrough = min(t.evictedThrough, through)
	}
	for _, s := range t.sessions {
		for _, r := range s.receipts {
			if after < r.Sequence && r.Sequence <= through {
				copied.addReceipt(s.id, r)
			}
		}
	}
	return copied
}

// MergeTable adds what other, a table of the same log, knows.
func (t *Table) MergeTable(other *Table) {
	t.evictedThrough = max(t.evictedThrough, other.evictedThrough)
	for _, s := range other.sessions {
		for _, r := range s.receipts {
			t.addReceipt(s.id, r)
		}
	}
}

func (t *Table) addReceipt(sessionID uint64, r Receipt) {
	t.AddWrite(Origin{SessionID: sessionID, Number: r.Number}, r.Epoch, r.Sequence)
}

// IsEmpty reports whether t equals the zero value.
func (t *Table) IsEmpty() bool { return t.receiptCount == 0 && t.evictedThrough == 0 }
