package node

import (
	"math"
	"runtime/debug"
	"testing"
)

func TestMemoryLimitStaysBelowTheCap(t *testing.T) {
	for capBytes, expected := range map[uint64]int64{512 << 20: 256 << 20, 1 << 30: 512 << 20, 2 << 30: 1536 << 20, math.MaxUint64: bufferMemoryBytes} {
		if limit := computeMemoryLimit(memoryCaps{math.MaxUint64, capBytes}, 0); limit != expected {
			t.Errorf("capBytes=%d gives limit=%d, expected %d", capBytes, limit, expected)
		}
	}
}

func TestGoMemoryLimitLeavesRoomForTheExecutable(t *testing.T) {
	const socketBytes, minExecutableBytes = 10 << 20, 40 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer processLimitBytes.Store(processLimitBytes.Swap(bufferMemoryBytes))
	deductSocketMemory(socketBytes)
	if limit, expected := debug.SetMemoryLimit(-1), int64(bufferMemoryBytes-socketBytes-minExecutableBytes); limit > expected {
		t.Errorf("limit=%d, expected at most %d", limit, expected)
	}
	if sizeBytes := (&process{}).scaleToMemoryLimit(socketBytes); sizeBytes != socketBytes {
		t.Errorf("a buffer has sizeBytes=%d without a cap, expected its default of %d", sizeBytes, socketBytes)
	}
}
