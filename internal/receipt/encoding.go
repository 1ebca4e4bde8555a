package receipt

import "fmt"

const (
	sessionIntegerCount = 2
	receiptIntegerCount = 3
)

// EncodeTable returns the form of t on disk and on the wire: evictedThrough, then for each session
// its ID, its receipt count, and the number, epoch and sequence of each receipt.
// An empty table has no integers.
func (t *Table) EncodeTable() []uint64 {
	if t.IsEmpty() {
		return nil
	}
	integers := []uint64{t.evictedThrough}
	for _, s := range t.sessions {
		integers = append(integers, s.id, uint64(len(s.receipts)))
		for _, r := range s.receipts {
			integers = append(integers, r.Number, r.Epoch, r.Sequence)
		}
	}
	return integers
}

// DecodeTable is the inverse of EncodeTable.
func DecodeTable(integers []uint64) (Table, error) {
	if len(integers) == 0 {
		return Table{}, nil
	}
	t := Table{evictedThrough: integers[0]}
	for integers = integers[1:]; len(integers) > 0; {
		remainingCount := len(integers) - sessionIntegerCount
		if remainingCount < 0 || integers[1] > uint64(remainingCount/receiptIntegerCount) {
			return Table{}, fmt.Errorf("decode receipts: sessionID=%x is truncated", integers[0])
		}
		sessionID, receiptCount := integers[0], integers[1]
		integers = integers[sessionIntegerCount:]
		for range receiptCount {
			t.addReceipt(sessionID, Receipt{integers[0], integers[1], integers[2]})
			integers = integers[receiptIntegerCount:]
		}
	}
	return t, nil
}
