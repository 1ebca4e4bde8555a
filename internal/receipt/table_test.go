package receipt

import (
	"fmt"
	"math"
	"slices"
	"testing"
)

func expectReceipts(t *testing.T, table *Table, sessionID uint64, expected ...Receipt) {
	t.Helper()
	if actual, _ := table.ListReceipts(sessionID, 1); !slices.Equal(actual, expected) {
		t.Errorf("session %d has the receipts %v, expected %v", sessionID, actual, expected)
	}
}

// expectCompleteFrom checks that minSequence is the lowest for which the table is complete.
func expectCompleteFrom(t *testing.T, table *Table, minSequence uint64) {
	t.Helper()
	_, isCompleteBelow := table.ListReceipts(1, minSequence-1)
	if _, isComplete := table.ListReceipts(1, minSequence); isCompleteBelow || !isComplete {
		t.Errorf("evictedThrough=%d, expected %d", table.evictedThrough, minSequence-1)
	}
}

// createTable interleaves two sessions. Write 3 of session 7 is refused, and accepted after write 4.
func createTable() *Table {
	table := new(Table)
	table.AddWrite(Origin{7, 1, 1}, 1, 1)
	table.AddWrite(Origin{7, 2, 1}, 1, 2)
	table.AddWrite(Origin{5, 1, 1}, 1, 3)
	table.AddWrite(Origin{}, 1, 4)
	table.AddWrite(Origin{7, 4, 2}, 1, 5)
	table.AddWrite(Origin{7, 3, 2}, 2, 6)
	return table
}

func TestTableKeepsOnlyUnansweredWrites(t *testing.T) {
	table := createTable()
	expectReceipts(t, table, 7, Receipt{2, 1, 2}, Receipt{3, 2, 6}, Receipt{4, 1, 5})
	expectReceipts(t, table, 5, Receipt{1, 1, 3})
	expectReceipts(t, table, 0)
	expectCompleteFrom(t, table, 1)
}

func TestMergedRangesRebuildTheTable(t *testing.T) {
	table := createTable()
	merged := table.CopyRange(2, 5)
	expectReceipts(t, &merged, 7, Receipt{4, 1, 5})
	merged.MergeTable(new(table.CopyRange(4, 6)))
	merged.MergeTable(new(table.CopyRange(0, 3)))
	if actual, expected := merged.EncodeTable(), table.EncodeTable(); !slices.Equal(actual, expected) {
		t.Errorf("the merged table is %v, expected %v", actual, expected)
	}
}

func TestEvictionIsReportedByEveryCopy(t *testing.T) {
	table := createTable()
	for index := range uint64(MaxSessionCount - 1) {
		table.AddWrite(Origin{100 + index, 1, 1}, 2, 7+index)
	}
	expectReceipts(t, table, 5)
	expectReceipts(t, table, 7, Receipt{2, 1, 2}, Receipt{3, 2, 6}, Receipt{4, 1, 5})
	expectCompleteFrom(t, table, 4)
	expectCompleteFrom(t, new(table.CopyRange(3, 9)), 1)

	decoded, err := DecodeTable(new(table.CopyRange(0, 1)).EncodeTable())
	if err != nil {
		t.Fatal(err)
	}
	var merged Table
	merged.MergeTable(&decoded)
	expectCompleteFrom(t, &merged, 2)
}

func TestSessionsThatReportNoReplyAreBounded(t *testing.T) {
	var table Table
	for index := range uint64(MaxReceiptCount + 1) {
		table.AddWrite(Origin{1 + index/WindowWriteCount, 1 + index%WindowWriteCount, 1}, 1, 1+index)
	}
	expectReceipts(t, &table, 1)
	expectReceipts(t, &table, 1+MaxReceiptCount/WindowWriteCount, Receipt{1, 1, MaxReceiptCount + 1})
	expectCompleteFrom(t, &table, WindowWriteCount+1)
}

func TestSessionKeepsOnlyItsWindow(t *testing.T) {
	const writeCount = 3 * WindowWriteCount
	var ascending, descending Table
	var expected []Receipt
	for number := uint64(1); number <= writeCount; number++ {
		reversed := writeCount + 1 - number
		ascending.AddWrite(Origin{1, number, 0}, 1, number)
		descending.AddWrite(Origin{1, reversed, reversed}, 1, reversed)
		expected = append(expected, Receipt{number, 1, number})
	}
	for _, table := range []*Table{&ascending, &descending} {
		expectReceipts(t, table, 1, expected[writeCount-WindowWriteCount:]...)
		expectCompleteFrom(t, table, 1)
		table.AddWrite(Origin{1, writeCount + 1, writeCount + 1}, 1, writeCount+1)
		if actual := cap(table.sessions[0].receipts); actual > maxSpareReceiptCount {
			t.Errorf("a session with one receipt has the capacity for %d", actual)
		}
	}
}

func TestDecodeTable(t *testing.T) {
	integers := createTable().EncodeTable()
	decoded, err := DecodeTable(integers)
	if actual := decoded.EncodeTable(); err != nil || !slices.Equal(actual, integers) {
		t.Errorf("the decoded table is %v with error %v, expected %v", actual, err, integers)
	}
	for _, invalid := range [][]uint64{integers[:len(integers)-1], {0, 1}, {0, 1, math.MaxUint64}} {
		if _, err := DecodeTable(invalid); err == nil {
			t.Errorf("DecodeTable accepted %v", invalid)
		}
	}
}

// BenchmarkAddWrite writes to 4,000 tables in turn, with a constant number of unanswered writes.
func BenchmarkAddWrite(b *testing.B) {
	for _, queueDepth := range []uint64{1, 32} {
		b.Run(fmt.Sprint("depth-", queueDepth), func(b *testing.B) {
			tables := make([]Table, 4000)
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				number := uint64(index/len(tables)) + queueDepth
				tables[index%len(tables)].AddWrite(Origin{1, number, number - queueDepth + 1}, 1, number)
			}
		})
	}
}
