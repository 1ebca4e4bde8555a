// Package store is the log-structured block store of a node.
package store

import "errors"

// Store holds the replicas of one node. This file declares its API; the implementation replaces it.
type Store struct{}

func Open(options Options) (*Store, error) {
	return nil, errors.Join(errors.ErrUnsupported, options.applyDefaults().validateSizes())
}
func (s *Store) Close() error                                        { panic(errors.ErrUnsupported) }
func (s *Store) HasLostData() bool                                   { panic(errors.ErrUnsupported) }
func (s *Store) Append(group GroupID, record *Record)                { panic(errors.ErrUnsupported) }
func (s *Store) SetHorizon(group GroupID, horizon Sequence)          { panic(errors.ErrUnsupported) }
func (s *Store) AddRange(group GroupID, r Range)                     { panic(errors.ErrUnsupported) }
func (s *Store) InsertVersions(group GroupID, versions []Version)    { panic(errors.ErrUnsupported) }
func (s *Store) SetPins(group GroupID, pins []Sequence)              { panic(errors.ErrUnsupported) }
func (s *Store) Cut(group GroupID, sequence Sequence, archive Epoch) { panic(errors.ErrUnsupported) }
func (s *Store) DeleteArchive(group GroupID, archive Epoch)          { panic(errors.ErrUnsupported) }
func (s *Store) DeleteVolume(group GroupID, volume VolumeID)         { panic(errors.ErrUnsupported) }
func (s *Store) DeleteReplica(group GroupID)                         { panic(errors.ErrUnsupported) }
func (s *Store) SetMetadata(group GroupID, value []byte)             { panic(errors.ErrUnsupported) }
func (s *Store) RepairBlock(group GroupID, version Version)          { panic(errors.ErrUnsupported) }
func (s *Store) GetPosition() Position                               { panic(errors.ErrUnsupported) }
func (s *Store) ListGroups() []GroupID                               { panic(errors.ErrUnsupported) }
func (s *Store) GetReplica(group GroupID) ReplicaState               { panic(errors.ErrUnsupported) }
func (s *Store) GetSpaceState() SpaceState                           { panic(errors.ErrUnsupported) }
func (s *Store) CanFit(dataBytes uint64) bool                        { panic(errors.ErrUnsupported) }
func (s *Store) GetUsage() Usage                                     { panic(errors.ErrUnsupported) }
func (s *Store) Commit() (Position, error)                           { panic(errors.ErrUnsupported) }
func (s *Store) ReadBlocks(group GroupID, volume VolumeID, block, blockCount uint64, at Sequence) ([]byte, error) {
	panic(errors.ErrUnsupported)
}
func (s *Store) GetAllocation(group GroupID, volume VolumeID, block, blockCount uint64, at Sequence) ([]AllocationRun, error) {
	panic(errors.ErrUnsupported)
}
func (s *Store) ReadRecords(group GroupID, after, through Sequence, maxBytes int) ([]*Record, error) {
	panic(errors.ErrUnsupported)
}
func (s *Store) ReadArchive(group GroupID, archive Epoch, after Sequence, maxBytes int) ([]*Record, error) {
	panic(errors.ErrUnsupported)
}
func (s *Store) ReadVersion(group GroupID, volume VolumeID, block uint64, sequence Sequence) (Version, error) {
	panic(errors.ErrUnsupported)
}
func (s *Store) ScanVersions(group GroupID, r Range, cursor Cursor, maxBytes int) (versions []Version, next Cursor, isDone bool, err error) {
	panic(errors.ErrUnsupported)
}
func (s *Store) EstimateScanBytes(group GroupID, r Range) (uint64, error) {
	panic(errors.ErrUnsupported)
}
func (s *Store) ComputeDigest(group GroupID, at Sequence, cursor Cursor, readsData bool) (Digest, error) {
	panic(errors.ErrUnsupported)
}
func (s *Store) RunIndexStep() (hasMoreWork bool, err error) { panic(errors.ErrUnsupported) }
func (s *Store) RunGarbageCollectionStep() (hasMoreWork bool, err error) {
	panic(errors.ErrUnsupported)
}
func (s *Store) RunScrubStep() (ScrubResult, error) { panic(errors.ErrUnsupported) }
