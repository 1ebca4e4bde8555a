package store

import (
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/vfs"
)

// writeUninstalledCopies runs the first two stages of a step.
func writeUninstalledCopies(t *testing.T, s *Store) {
	_, err := s.startCollectionStep()
	requireNoError(t, err)
	requireNoError(t, s.writePendingCopies())
}

func hasPlannedVictimOfBlocks(s *Store) bool {
	victims := s.queue.victims.listItems()
	return len(victims) > 0 && !slices.ContainsFunc(victims, func(victim *plannedVictim) bool { return victim.HoldsPages })
}

// startLoadWithPlan returns a store whose collection is behind, and has planned victims.
func startLoadWithPlan(t *testing.T) *overwriteLoad {
	l := startOverwriteLoad(t, 1)
	s := l.store
	for !s.IsCollectionBehind() || !hasPlannedVictimOfBlocks(s) {
		if s.GetSpaceState() != SpaceAvailable {
			t.Fatal("RunIndexStep has planned no victim for a store that throttles its writers")
		}
		l.commitOverwrites(t)
		_, err := s.RunIndexStep()
		requireNoError(t, err)
		if next := s.collection.victim; next != nil && next.HoldsPages || s.queue.victims.countItems() > 0 && !hasPlannedVictimOfBlocks(s) {
			settleStore(t, s) // Only the index can relocate pages.
		}
	}
	return l
}

func TestCollectionRunsDuringARequestOfTheIndexStep(t *testing.T) {
	t.Parallel()
	l := startLoadWithPlan(t)
	s := l.store
	relocatedBytes, result := s.GetUsage().RelocatedBytes, make(chan error, 1)

	s.maintenanceMutex.Lock() // RunIndexStep holds it during its requests.
	go func() {
		var err error
		for err == nil && s.GetUsage().RelocatedBytes == relocatedBytes {
			_, err = s.RunGarbageCollectionStep()
		}
		result <- err
	}()
	var err error
	select {
	case err = <-result:
	case <-time.After(time.Minute):
		t.Fatal("garbage collection copies no block while maintenanceMutex is held")
	}
	s.maintenanceMutex.Unlock()
	requireNoError(t, err)

	deficitBytes := s.getFreeDeficit()
	_, err = s.RunIndexStep()
	requireNoError(t, err)
	if s.getFreeDeficit() >= deficitBytes {
		t.Fatalf("freeDeficit=%d, expected RunIndexStep to install the copies and lower it from %d", s.getFreeDeficit(), deficitBytes)
	}
	requireBlocks(t, s, 0, l.expected)
	checkAccounting(t, s)
}

// runQueuedStep runs a random stage of maintenance in a store whose collection is behind.
func (l *overwriteLoad) runQueuedStep(t *testing.T, injectFault func(vfs.Operation) error) {
	s := l.store
	if s.GetSpaceState() == SpaceAvailable {
		l.commitOverwrites(t)
	}
	l.filesystem.SetFaultInjector(injectFault)
	defer l.filesystem.SetFaultInjector(nil)
	switch choice := l.random.IntN(40); {
	case choice == 0: // It precedes the installation of the written copies.
		requireNoError(t, s.runMaintenance(s.writeCheckpoint))
	case choice < 4:
		requireNoError(t, s.ApplyCommittedMutations())
	case choice < 8:
		_, err := s.RunIndexStep()
		requireNoError(t, err)
	case choice < 30 && s.IsCollectionBehind():
		writeUninstalledCopies(t, s)
	}
}

func TestQueuedCopiesSurvivePowerLoss(t *testing.T) {
	t.Parallel()
	runSeeds(t, max(getSeedCount()/4, 2), func(t *testing.T, seed uint64) {
		l, maxQueuedCount := startOverwriteLoad(t, seed), 0
		for range 12 / getWorkloadDivisor() {
			var crashed *vfs.Memory
			operationCount := l.random.IntN(3000)
			injectCrash := func(vfs.Operation) error {
				if operationCount == 0 {
					crashed = l.filesystem.CloneAfterCrash(l.random.Uint64(), 50*l.random.IntN(3))
				}
				operationCount--
				return nil
			}
			for crashed == nil {
				l.runQueuedStep(t, injectCrash)
				maxQueuedCount = max(maxQueuedCount, l.store.queue.written.countItems())
			}
			l.continueAfterCrash(t, crashed)
		}
		if maxQueuedCount < 2 {
			t.Fatalf("maxQueuedCount=%d, expected several relocations to await their installation", maxQueuedCount)
		}
	})
}

// The first stage omits a block that a buffered update overwrites. That can end before the installation.
func TestOmittedBlockIsCopiedIfItStaysLive(t *testing.T) {
	s := openStore(t, makeTestOptions(vfs.NewMemory()))
	record := foldRecord(s, KindWrite, 2, 2)
	foldRecord(s, KindWrite, 4, 200)
	foldRecord(s, KindZero, 4, 200)
	settleStore(t, s)
	victim := s.pool.GetSegment(findBlockLocation(t, s, 2).GetSegmentNumber())
	s.collection.startVictim(s.planVictim(victim))
	requireNoError(t, s.listCandidates())
	for s.collection.victim != nil {
		requireNoError(t, s.startRelocation(minStepBytes, minStepBytes))
		s.copying.copiedReads = nil
	}
	requireNoError(t, s.runAfterCopies(func() error { return nil }))
	if !victim.IsEmpty() {
		t.Fatalf("the victim has liveBytes=%d", victim.LiveBytes)
	}
	countMergedBlocks(t, s)
	requireBlocks(t, s, 2, record.Data)
}

// A store that stays exhausted throttles nobody, and reports SpaceFull once it is short of segments.
func TestPlannedVictimEndsExhaustion(t *testing.T) {
	t.Parallel()
	s := startLoadWithPlan(t).store
	requireNoError(t, s.runMaintenance(func() error {
		s.setCollectionBlocked(true)
		s.space.isExhausted.Store(true)
		return nil
	}))
	_, err := s.RunGarbageCollectionStep()
	if requireNoError(t, err); s.space.isExhausted.Load() {
		t.Fatal("the store is exhausted although collection has a victim")
	}
}
