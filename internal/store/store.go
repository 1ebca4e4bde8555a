// Package store is the log-structured block store of a node. doc.go describes its design.
//
// A store has no goroutine, timer or clock, and is deterministic given the order of calls.
//
// It keeps every replica twice. A mutation changes the current state at once, in memory. CommitMutations
// appends the mutations to the log. RunIndexStep then replays them on the applied state, which
// also owns the index and the accounting of live blocks. A checkpoint is the applied state, and
// recovery replays the log after it with the same code.
//
// A write passes through mutation.go and replica.go (the current state), commit.go or commit_pipeline.go,
// the package log, index_step.go, apply.go and insertion.go (the index) and checkpoint.go. A read passes
// through read.go or read_async.go, view.go (a consistent state), overlay.go (the tail), package index and
// read_plan.go (the disk). Space is accounting.go, space.go (the thresholds), collection.go,
// collection_queue.go, relocation.go, relocation_write.go, relocation_install.go and the package segment.
//
// Locks are acquired in the order of their declaration in Store. Mutations and non-blocking
// queries take only Store.mutex, which is never held during I/O.
package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// Store holds the replicas of one node. All methods are safe for concurrent use.
type Store struct {
	options        Options
	limits         spaceLimits
	directoryLock  io.Closer
	superblockFile vfs.File
	hasLostData    bool
	failure        atomic.Pointer[error]
	counters       counters
	space          spaceGauges
	index          *index.Index
	pool           segment.Pool

	filesystemSpace filesystemSpace

	durablePosition, appliedPosition atomic.Uint64

	scrubMutex sync.Mutex
	scrub      scrubCursor

	pollMutex sync.Mutex
	poll      pollState

	// pipeline holds commitMutex while it has a commit. Only a holder of its own mutex then uses log and mark.
	pipeline    commitPipeline
	commitMutex sync.Mutex
	log         logState
	// isFormatRaised means that RaiseFormatVersion has been called.
	isFormatRaised atomic.Bool

	collectionMutex sync.Mutex
	collection      collectionState

	copyMutex sync.Mutex
	copying   copyState

	// maintenanceMutex admits one writer of the applied state. Its holder reads the index freely.
	maintenanceMutex sync.Mutex
	applied          appliedState

	// indexMutex is held for writing to change what readers see of the applied state: the set of
	// replicas, their pins and trees, and the locations of blocks. A location that is looked up
	// under the read lock is in a segment that has not been released. It is not held during I/O,
	// except by the last attempt of lookUpBlocks.
	indexMutex indexMutex

	queue collectionQueue

	mark logMarkState

	mutex              sync.Mutex
	replicas           map[GroupID]*replica
	receiptLimiter     receiptLimiter
	position           Position
	lastDeletePosition Position
	pendingMutations   []mutation
	idleMutationArrays [][]mutation
	committedBatches   []commitBatch
}

type counters struct {
	writtenBytes, logBytes, relocatedBytes, checkpointBytes, commitCount, checkpointCount atomic.Uint64
	readPartCount                                                                         atomic.Uint64
}

// OpenStore opens the store in options.Directory, or creates it. It returns an error that wraps
// vfs.ErrLocked, ErrUnsupportedFormat, ErrCorrupt, ErrUnreadable or ErrInconsistent if the
// directory cannot be used.
func OpenStore(options Options) (*Store, error) {
	s := &Store{options: options.applyDefaults(), replicas: map[GroupID]*replica{}}
	s.applied.replicas = map[GroupID]*replica{}
	s.applied.baseTrees = baseTrees{layerPins: map[*index.Tree][]Sequence{}, detached: map[volumeKey][]*replica{}}
	s.index = index.NewIndex(index.Options{
		Storage: indexStorage{s}, Mutex: &s.indexMutex, LeafVersionCount: s.options.LeafVersionCount,
	})
	s.filesystemSpace.limits.Store(&s.limits)
	s.setBitmapBytes(0)
	err := s.options.validateSizes()
	if err == nil {
		s.directoryLock, err = options.Filesystem.LockDirectory(options.Directory)
	}
	if err == nil {
		if err = s.recoverState(); err == nil {
			err = s.allocateFrameCopies()
		}
		if err == nil {
			err = s.updateLimits()
		}
		if err != nil {
			err = errors.Join(err, s.closeFiles())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", options.Directory, err)
	}
	s.inheritDeficit()
	s.setHardLimit()
	s.setRebuildBudget()
	return s, nil
}

// Close commits and checkpoints, unless the store has failed, and releases the directory.
func (s *Store) Close() error {
	s.lockLog()
	defer s.commitMutex.Unlock()
	if errors.Is(s.getFailure(), ErrClosed) {
		return nil
	}
	var err error
	if s.getFailure() == nil {
		err = s.commitPendingMutations()
	}
	s.collectionMutex.Lock()
	defer s.collectionMutex.Unlock()
	s.copyMutex.Lock()
	defer s.copyMutex.Unlock()
	if s.getFailure() == nil {
		err = s.runMaintenance(func() error {
			if err := s.applyThrough(Position(s.durablePosition.Load())); err != nil {
				return err
			}
			return s.writeCheckpoint()
		})
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.failure.Store(new(ErrClosed))
	return errors.Join(err, s.closeFiles())
}

func (s *Store) closeFiles() error {
	err := s.pool.CloseFiles()
	if s.superblockFile != nil {
		err = errors.Join(err, s.superblockFile.Close())
	}
	return errors.Join(err, s.directoryLock.Close())
}

// HasLostData reports that OpenStore found a corrupt commit that had been durable, and dropped it and
// all later ones. Later calls of OpenStore report it too, until a mutation has been committed.
func (s *Store) HasLostData() bool { return s.hasLostData }

// GetPosition returns the position of the last mutation.
func (s *Store) GetPosition() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.position
}

// ListGroups returns the sorted groups that have a replica. It omits GroupID 0.
func (s *Store) ListGroups() []GroupID {
	s.mutex.Lock()
	groups := slices.Collect(maps.Keys(s.replicas))
	s.mutex.Unlock()
	slices.Sort(groups)
	return slices.DeleteFunc(groups, func(group GroupID) bool { return group == 0 })
}

// GetReplica returns the state of a replica. An unknown group has the one range {0, 0}.
func (s *Store) GetReplica(group GroupID) ReplicaState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := s.replicas[group]
	if r == nil {
		return ReplicaState{Ranges: []Range{{}}}
	}
	state := ReplicaState{
		Ranges: slices.Clone(r.ranges), Horizon: r.horizon, EndUnixNanoseconds: r.horizonUnixNanoseconds,
		Metadata: r.metadata, Pins: slices.Clone(r.pins),
	}
	if len(r.tail) > 0 {
		state.EndUnixNanoseconds = r.tail[len(r.tail)-1].unixNanoseconds
	}
	for _, archive := range r.archives {
		state.Archives = append(state.Archives, archive.ArchiveState)
	}
	return state
}

// HasSingleRange reports whether the replica exists and has no hole. Unlike GetReplica, it copies nothing.
func (s *Store) HasSingleRange(group GroupID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := s.replicas[group]
	return r != nil && len(r.ranges) == 1
}

func (s *Store) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// failStore makes the first error permanent, and returns it.
func (s *Store) failStore(err error) error {
	s.failure.CompareAndSwap(nil, new(fmt.Errorf("%w: %s: %w", ErrFailed, s.options.Directory, err)))
	return s.getFailure()
}

// runMaintenance runs update as the writer of the applied state. An error can leave that state
// partly updated, so it fails the store.
func (s *Store) runMaintenance(update func() error) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	return s.updateAppliedState(update)
}

// updateAppliedState is runMaintenance for the holder of maintenanceMutex.
func (s *Store) updateAppliedState(update func() error) error {
	if err := s.getFailure(); err != nil {
		return err
	}
	if err := update(); err != nil {
		return s.failStore(err)
	}
	s.publishSpaceGauges()
	return nil
}
