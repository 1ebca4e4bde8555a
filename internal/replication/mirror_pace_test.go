package replication

import "testing"

func TestLargeTailsGetFurtherTurnsInAThrottledStore(t *testing.T) {
	const roundCount = 5
	for tailBytes, expected := range map[uint64]int{1 << 20: 0, DefaultMaxRetainedBytes / 8: 4, DefaultMaxRetainedBytes: maxMirrorTurnCount} {
		e := &Engine{options: Options{MaxRetainedBytes: DefaultMaxRetainedBytes}}
		e.mirrors.tailBytes, e.spaceQueue.isPolling = tailBytes, true
		mirrorTurnCount, otherTurnCount := 0, 0
		var takeOtherTurn func()
		takeOtherTurn = func() {
			otherTurnCount++
			e.waitForSpace(takeOtherTurn)
		}
		e.waitForSpace(takeOtherTurn)
		for otherTurnCount < roundCount {
			if !e.mirrors.isAwaitingSpace {
				mirrorTurnCount++
				e.mirrors.isAwaitingSpace = true
				e.waitForMirrorTurn()
			}
			e.spaceQueue.waiting.popFront()()
		}
		if actual := mirrorTurnCount/roundCount - 1; actual != expected {
			t.Errorf("tailBytes=%d: the tails had %d further turns in each round, expected %d", tailBytes, actual, expected)
		}
	}
}
