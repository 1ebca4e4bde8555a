package loadgen

import (
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/history"
)

// contentUncertain marks a sector that a failover may have changed. Any intact payload is accepted
// for it until it is written again; only the history checker decides which one is right. It shares
// its value with the one content that is never expected.
const contentUncertain = history.ContentCorrupt

// sectorState is the acknowledged write with the highest sequence that covers a sector.
type sectorState struct {
	content  history.Content
	sequence uint32
}

// volumeModel holds the expected content of each sector of a working set. Replies may arrive
// out of sequence order on different connections, so each sector keeps its sequence.
type volumeModel []sectorState

func (m volumeModel) getSectors(position uint64, length uint32) []sectorState {
	return m[position/history.SectorBytes:][:length/history.SectorBytes]
}

func (m volumeModel) applyWrite(write action, content history.Content, sequence uint32) {
	sectors := m.getSectors(write.position, write.length)
	for index := range sectors {
		if sectors[index].sequence < sequence {
			sectors[index] = sectorState{content, sequence}
		}
	}
}

// markUncertain records that write may or may not have taken effect.
func (m volumeModel) markUncertain(write action) {
	sectors := m.getSectors(write.position, write.length)
	for index := range sectors {
		sectors[index].content = contentUncertain
	}
}

// discardWrites records that every write beyond fork is lost.
func (m volumeModel) discardWrites(fork uint64) {
	for index := range m {
		if uint64(m[index].sequence) > fork {
			m[index] = sectorState{content: contentUncertain}
		}
	}
}

// findWrittenRange returns the smallest range that covers the written sectors of the given one. Its length may be 0.
func (m volumeModel) findWrittenRange(position uint64, length uint32) (uint64, uint32) {
	sectors := m.getSectors(position, length)
	for len(sectors) > 0 && sectors[0] == (sectorState{}) {
		sectors, position = sectors[1:], position+history.SectorBytes
	}
	for len(sectors) > 0 && sectors[len(sectors)-1] == (sectorState{}) {
		sectors = sectors[:len(sectors)-1]
	}
	return position, uint32(len(sectors)) * history.SectorBytes
}

// concurrentWrite is a write or zeroing that overlapped a read in space and in time.
type concurrentWrite struct {
	action
	content history.Content
}

func (a action) overlapsAction(other action) bool {
	return a.position < other.position+uint64(other.length) && other.position < a.position+uint64(a.length)
}

// readExpectation holds what a read may return: the model as of its send time, or a concurrent write.
type readExpectation struct {
	sectors          []sectorState
	concurrentWrites []concurrentWrite
}

// verifyRuns compares the result of the read at position with the expectation.
func (e *readExpectation) verifyRuns(runs []history.Run, position uint64, isReused bool) error {
	sectors := e.sectors
	for _, run := range runs {
		for index, expected := range sectors[:run.SectorCount] {
			isValid := false
			switch {
			case run.Content == history.ContentCorrupt:
			case run.Content == history.ContentEarlierRun:
				isValid = isReused && (expected == sectorState{} || expected.content == contentUncertain)
			case run.Content == expected.content || expected.content == contentUncertain:
				isValid = true
			default:
				sector := action{position: position + uint64(index)*history.SectorBytes, length: history.SectorBytes}
				isValid = slices.ContainsFunc(e.concurrentWrites, func(write concurrentWrite) bool {
					return write.content == run.Content && write.overlapsAction(sector)
				})
			}
			if !isValid {
				return describeMismatch(len(e.sectors)-len(sectors)+index, run.Content, expected)
			}
		}
		sectors, position = sectors[run.SectorCount:], position+uint64(run.SectorCount)*history.SectorBytes
	}
	return nil
}

func describeMismatch(sectorIndex int, actual history.Content, expected sectorState) error {
	if expected.content == contentUncertain {
		return fmt.Errorf("sector %d holds %s, expected an intact payload", sectorIndex, actual)
	}
	return fmt.Errorf("sector %d holds %s, expected %s (sequence=%d)", sectorIndex, actual, expected.content, expected.sequence)
}
