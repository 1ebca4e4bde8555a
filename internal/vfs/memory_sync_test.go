package vfs

import (
	"bytes"
	"errors"
	"testing"
)

func TestSyncRangeLeavesOtherWritesUnsynced(t *testing.T) {
	const path, pageCount = "/file", 3
	memory := NewMemory()
	file := openFile(t, memory, path)
	fillPages := func(count int, value byte) []byte {
		return append(AllocateBuffer(count * AlignmentBytes)[:0], bytes.Repeat([]byte{value}, count*AlignmentBytes)...)
	}
	if err := errors.Join(
		memory.SyncDirectory("/"), file.WriteRange(0, fillPages(pageCount, 1)),
		file.WriteRange(AlignmentBytes, fillPages(1, 2)),
		file.(RangeSyncer).SyncRange(AlignmentBytes, AlignmentBytes),
	); err != nil {
		t.Fatal(err)
	}
	for retainedPercent, expected := range map[int][pageCount]byte{0: {0, 2, 0}, 100: {1, 2, 1}} {
		data := AllocateBuffer(pageCount * AlignmentBytes)
		err := openFile(t, memory.CloneAfterCrash(0, retainedPercent), path).ReadRange(data, 0)
		actual := [pageCount]byte{data[0], data[AlignmentBytes], data[2*AlignmentBytes]}
		if err != nil || actual != expected {
			t.Errorf("retainedPercent=%d: pages=%v err=%v, expected %v", retainedPercent, actual, err, expected)
		}
	}
}
