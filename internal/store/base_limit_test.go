package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/test/knownissue"
)

// One page has all versions of a block, and each base of a distinct state retains another.
func TestBasesOfDistinctStatesFitInOnePage(t *testing.T) {
	const source, firstClone, attemptCount = GroupID(2), GroupID(10), 10_000
	options := makeTestOptions(vfs.NewMemory())
	options.CapacityBytes = 256 << 20
	s := openStore(t, options)
	attachLastState := func(clone GroupID) error {
		sequence := getEnd(s, source)
		s.SetPins(source, []Sequence{sequence})
		s.SetHorizon(source, sequence)
		return s.AttachBase(clone, source, sequence, []VolumeID{1})
	}
	var lastRecord *Record
	baseCount := 0
	for ; baseCount < attemptCount; baseCount++ {
		lastRecord = appendRecord(s, source, KindWrite, 0, 1)
		if err := attachLastState(firstClone + GroupID(baseCount)); err != nil {
			break
		}
		if baseCount%500 == 0 {
			settleStore(t, s)
		}
	}
	pollUntilIdle(t, s)
	s = reopenStore(t, s)
	settleStore(t, s)
	if err := attachLastState(1); baseCount < 1000 || !errors.Is(err, ErrNotRetained) {
		t.Fatalf("another state gives err=%v after baseCount=%d, expected ErrNotRetained after at least 1000", err, baseCount)
	}
	s.DeleteReplica(firstClone)
	requireNoError(t, attachLastState(1))
	requireNoError(t, attachLastState(3)) // A further base of a retained state adds no version.
	requireBlocks(t, s, 0, lastRecord.Data)
}

func TestScrubReportsUnreadableBlockOfDeletedSource(t *testing.T) {
	s, _ := openClonedStore(t)
	settleStore(t, s)
	window := blockWindow{volume: 1, blocks: index.MakeRange(3, 4), sources: make([]blockSource, 1)}
	requireNoError(t, window.mergeIndex(s.index.NewReader(), s.applied.replicas[2].findTree(1), maxSequence))
	s.DeleteReplica(2)
	settleStore(t, s)
	failReadsAt(s, s.options.Filesystem.(*vfs.Memory), window.sources[0].Location)
	if _, err := s.ReadBlocks(1, 1, 3, 1, BaseSequence); len(ListCorruptions(err)) != 1 {
		t.Fatalf("the read of block=3 gives %v, expected one corruption", err)
	}
	corruptions, err := scrubStore(s)
	requireNoError(t, err)
	if len(corruptions) != 1 {
		err = fmt.Errorf("the scrub reports corruptionCount=%d, expected 1", len(corruptions))
	}
	knownissue.ExpectFailure(t, "The scrub omits what only an unfilled clone keeps of a deleted source", err, `corruptionCount=0`)
}
