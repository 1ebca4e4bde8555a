package node

import (
	"math"
	"testing"
)

func TestMemoryLimitStaysBelowTheCap(t *testing.T) {
	for capBytes, expected := range map[uint64]int64{512 << 20: 256 << 20, 1 << 30: 512 << 20, 2 << 30: 1536 << 20, math.MaxUint64: bufferMemoryBytes} {
		if limit := computeMemoryLimit(memoryCaps{math.MaxUint64, capBytes}, 0); limit != expected {
			t.Errorf("capBytes=%d gives limit=%d, expected %d", capBytes, limit, expected)
		}
	}
}
