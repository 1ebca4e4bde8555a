package store

import (
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

// runOverlappedSteps commits overwrites and runs maintenance, but installs each step's copies only
// after the next step's reads. It reports whether two victims were in progress together.
func (l *overwriteLoad) runOverlappedSteps(t *testing.T, injectFault func(vfs.Operation) error) (hadTwoVictims bool) {
	s := l.store
	l.commitOverwrites(t)
	l.filesystem.SetFaultInjector(injectFault)
	defer l.filesystem.SetFaultInjector(nil)
	for hasMoreWork := true; hasMoreWork; {
		hasIndexWork, err := s.RunIndexStep()
		requireNoError(t, err)
		hasCollectionWork, err := s.startCollectionStep()
		requireNoError(t, err)
		hasMoreWork = hasIndexWork || hasCollectionWork
		pending, next := s.copying.victim, s.collection.victim
		if pending == nil {
			continue
		}
		if pending.IsTarget || pending == next && s.copying.nextOffset == 0 {
			t.Fatalf("segment %d was selected again during its last relocation", pending.Number)
		}
		hadTwoVictims = hadTwoVictims || next != nil && next != pending
	}
	return hadTwoVictims
}

// continueAfterCrash checks the store and its recovery from crashed, which then replaces it.
func (l *overwriteLoad) continueAfterCrash(t *testing.T, crashed *vfs.Memory) {
	options := l.store.options
	l.filesystem, options.Filesystem = crashed, crashed
	recovered := openStore(t, options)
	for _, s := range []*Store{l.store, recovered} {
		requireBlocks(t, s, 0, l.expected)
		checkAccounting(t, s)
		checkBlockLists(t, s, len(l.expected)/BlockSizeBytes)
	}
	l.store = recovered
}

func TestOverlappedCollectionSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	runSeeds(t, max(getSeedCount()/4, 2), func(t *testing.T, seed uint64) {
		l, hadTwoVictims := startOverwriteLoad(t, seed), false
		for range 12 / getWorkloadDivisor() {
			var crashed *vfs.Memory
			operationCount := l.random.IntN(2000)
			injectCrash := func(vfs.Operation) error {
				if operationCount == 0 {
					crashed = l.filesystem.CloneAfterCrash(l.random.Uint64(), 50*l.random.IntN(3))
				}
				operationCount--
				return nil
			}
			for crashed == nil {
				hadTwoVictims = l.runOverlappedSteps(t, injectCrash) || hadTwoVictims
			}
			l.continueAfterCrash(t, crashed)
		}
		if !hadTwoVictims {
			t.Fatal("no step selected a victim while the previous one had pending copies")
		}
	})
}
