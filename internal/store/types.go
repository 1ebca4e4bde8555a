package store

// ReplicaState is a snapshot of one replica. The caller must not modify Metadata.
type ReplicaState struct {
	// Ranges is sorted and disjoint. The first starts at 0. Only the first and the last can be empty.
	Ranges []Range
	// Horizon separates the index, at or below it, from the tail of whole records above it.
	Horizon Sequence
	// EndUnixNanoseconds is the time of the record at the end of the last range, or 0 if unknown.
	EndUnixNanoseconds int64
	Metadata           []byte
	// Pins holds the explicit pins, sorted.
	Pins []Sequence
	// Archives is sorted by Epoch.
	Archives []ArchiveState
}

// ArchiveState describes the records that CutReplica saved under one epoch.
type ArchiveState struct {
	Epoch Epoch
	Range Range
	// WriteCount counts the records that are not markers, and ByteCount adds their Length.
	WriteCount, ByteCount uint64
}

// SpaceState tells a caller whether to add data.
type SpaceState uint32

const (
	// SpaceAvailable permits new data.
	SpaceAvailable SpaceState = iota
	// SpaceThrottled means that maintenance is behind. Callers delay new data.
	SpaceThrottled
	// SpaceFull means that live data is at its limit. Callers refuse new data. Everything else works.
	SpaceFull
)

// Usage holds the store's gauges, and counters since OpenStore.
type Usage struct {
	// CapacityBytes limits DiskBytes, and UsableBytes limits LiveBytes.
	CapacityBytes, UsableBytes uint64
	// IsLimitedByFilesystem means that CapacityBytes is below Options.CapacityBytes.
	IsLimitedByFilesystem bool
	// LiveBytes is the retained blocks plus IndexBytes. DiskBytes is the size of all files.
	LiveBytes, DiskBytes uint64
	// UnappliedBytes is the size of the mutations that LiveBytes does not reflect yet.
	UnappliedBytes uint64
	// IndexBytes is the live index pages and metadata on disk. IndexMemoryBytes is the sum of all
	// structures that cache or buffer the index.
	IndexBytes, IndexMemoryBytes uint64
	// WrittenBytes counts all disk writes. It includes RelocatedBytes, the blocks that garbage
	// collection copied, and CheckpointBytes, the index pages and metadata.
	WrittenBytes, RelocatedBytes, CheckpointBytes uint64
	CommitCount, CheckpointCount                  uint64
}

// AllocationRun is a run of blocks that all have data, or that all are unwritten or zeroed.
type AllocationRun struct {
	BlockCount uint64
	HasData    bool
}

// Cursor is where a scan continues. The zero value is the start. It is valid on any store.
type Cursor struct {
	Volume VolumeID
	Block  uint64
}

// Digest is the result of one step of ComputeDigest.
type Digest struct {
	// Sum adds one hash for each of the BlockCount blocks with data, modulo 2^64.
	Sum, BlockCount uint64
	Next            Cursor
	// IsDone means that the volume is finished.
	IsDone bool
}

// ScrubResult is the result of one RunScrubStep.
type ScrubResult struct {
	ReadBytes      uint64
	Corruptions    []*CorruptionError
	IsPassComplete bool
}
