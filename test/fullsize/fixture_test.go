package fullsize

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/test/diskmodel"
)

const (
	fillPercent = 70
	// oldestLiveFraction is the live part of the oldest segment under uniform overwrites at
	// fillPercent, with 3% of the capacity in reserves: it solves -ln(v)/(1-v) = 97/70.
	oldestLiveFraction = 0.5
	// One block in scatteredBlockRatio is loaded by a write of its own.
	scatteredBlockRatio = 28
	maxRecordBlockCount = 256
	commitBlockCount    = 512
	maintenanceInterval = 20 * time.Millisecond
	volumeID            = store.VolumeID(1)
)

// volume is the one volume of a group.
type volume struct {
	group store.GroupID
	end   store.Sequence
	// tags is the expected content of each block.
	tags      []byte
	isDeleted bool
}

// fixture is a store with its maintenance, which runs as in a node. One goroutine uses it.
type fixture struct {
	tb          testing.TB
	filesystem  *datalessFilesystem
	disk        *diskmodel.Disk
	options     store.Options
	store       *store.Store
	maintenance sync.WaitGroup
	// Each step of maintenance holds its mutex for reading, so a measurement can pause it.
	indexMutex, collectionMutex sync.RWMutex

	random     *rand.Rand
	volumes    []*volume
	blockCount int
	// Block i of template has the tag 1 + i%dataTagCount.
	template  []byte
	checksums []uint32

	writtenCount, committedCount int
	maxIndexMemoryBytes          uint64
}

// newFixture returns a store that is fillPercent full, with volumes of the given sizes in bytes.
func newFixture(tb testing.TB, volumeSizes ...uint64) *fixture {
	f := &fixture{
		tb: tb, filesystem: &datalessFilesystem{Filesystem: vfs.NewOS()},
		random:   rand.New(rand.NewPCG(*seed, 0)),
		template: make([]byte, (dataTagCount+maxRecordBlockCount)*blockBytes),
	}
	for index := range dataTagCount + maxRecordBlockCount {
		fillBlock(f.template[index*blockBytes:][:blockBytes], byte(1+index%dataTagCount))
	}
	f.checksums = store.ComputeBlockChecksums(f.template)
	for index, sizeBytes := range volumeSizes {
		v := &volume{group: store.GroupID(index + 1), tags: make([]byte, sizeBytes/blockBytes)}
		f.volumes = append(f.volumes, v)
		f.blockCount += len(v.tags)
	}
	f.disk = &diskmodel.Disk{Filesystem: f.filesystem}
	f.options = store.Options{
		Filesystem: f.disk, Directory: tb.TempDir(),
		CapacityBytes:    uint64(f.blockCount) * blockBytes * 100 / fillPercent,
		IndexMemoryBytes: max(uint64(float64(f.blockCount)**indexBytesPerBlock), 1<<20),
	}
	f.openStore()
	tb.Cleanup(f.killStore)
	f.loadVolumes()
	return f
}

func (f *fixture) requireSuccess(err error) {
	if err != nil {
		f.tb.Helper()
		f.tb.Fatal(err)
	}
}

func (f *fixture) openStore() {
	f.filesystem.isKilled.Store(false)
	opened, err := store.OpenStore(f.options)
	f.requireSuccess(err)
	f.store = opened
	f.maintenance.Go(func() { f.runMaintenance(&f.indexMutex, opened.RunIndexStep) })
	f.maintenance.Go(func() { f.runMaintenance(&f.collectionMutex, opened.RunGarbageCollectionStep) })
	for range store.CollectionStageCount - 1 {
		f.maintenance.Go(func() {
			f.runMaintenance(&f.collectionMutex, func() (bool, error) {
				if !opened.IsCollectionBehind() {
					return false, nil
				}
				return opened.RunGarbageCollectionStep()
			})
		})
	}
}

func (f *fixture) runMaintenance(mutex *sync.RWMutex, runStep func() (bool, error)) {
	for {
		mutex.RLock()
		hasMoreWork, err := runStep()
		mutex.RUnlock()
		if f.filesystem.isKilled.Load() {
			return
		}
		if err != nil {
			panic(err) // The writer may be waiting for this goroutine.
		}
		if !hasMoreWork {
			time.Sleep(maintenanceInterval)
		}
	}
}

// runWithoutMaintenance keeps maintenance out of the costs of run.
func (f *fixture) runWithoutMaintenance(run func()) {
	f.collectionMutex.Lock()
	defer f.collectionMutex.Unlock()
	for f.store.GetUsage().UnappliedBytes > 0 {
		time.Sleep(time.Millisecond)
	}
	f.indexMutex.Lock()
	defer f.indexMutex.Unlock()
	run()
}

// killStore closes the store without any further write, as SIGKILL would.
func (f *fixture) killStore() {
	f.filesystem.isKilled.Store(true)
	f.maintenance.Wait()
	_ = f.store.Close() // Its checkpoint fails with errKilled.
}

// restartStore returns the time from the start of the killed store until it has committed a write.
func (f *fixture) restartStore() time.Duration {
	f.killStore()
	startTime := time.Now()
	f.openStore()
	f.writeBlocks(f.volumes[len(f.volumes)-1], 0, 1)
	f.commitWrites()
	return time.Since(startTime)
}

func (f *fixture) appendRecord(v *volume, record *store.Record) {
	for f.store.GetSpaceState() != store.SpaceAvailable {
		if f.store.GetSpaceState() == store.SpaceFull {
			f.tb.Fatalf("the store is full at fillPercent=%d: %+v", fillPercent, f.store.GetUsage())
		}
		f.commitWrites()
		time.Sleep(time.Millisecond)
	}
	v.end++
	record.Sequence, record.Volume = v.end, volumeID
	f.store.AppendRecord(v.group, record)
	f.store.SetHorizon(v.group, v.end)
}

func (f *fixture) writeBlocks(v *volume, block, blockCount int) {
	f.appendBlocks(v, block, blockCount)
	if f.writtenCount-f.committedCount >= commitBlockCount {
		f.commitWrites()
	}
}

func (f *fixture) appendBlocks(v *volume, block, blockCount int) {
	first := f.random.IntN(dataTagCount)
	f.appendRecord(v, &store.Record{
		Kind: store.KindWrite, Offset: uint64(block) * blockBytes, Length: uint64(blockCount) * blockBytes,
		Data:      f.template[first*blockBytes:][:blockCount*blockBytes],
		Checksums: f.checksums[first:][:blockCount],
	})
	for index := range blockCount {
		v.tags[block+index] = byte(1 + (first+index)%dataTagCount)
	}
	f.writtenCount += blockCount
}

func (f *fixture) commitWrites() {
	_, err := f.store.CommitMutations()
	f.requireSuccess(err)
	f.committedCount = f.writtenCount
	f.maxIndexMemoryBytes = max(f.maxIndexMemoryBytes, f.store.GetUsage().IndexMemoryBytes)
}

// drawBlock returns each block of the store with equal probability.
func (f *fixture) drawBlock() (*volume, int) {
	block, index := f.random.IntN(f.blockCount), 0
	for ; block >= len(f.volumes[index].tags); index++ {
		block -= len(f.volumes[index].tags)
	}
	return f.volumes[index], block
}

func (f *fixture) overwriteBlocks(blockCount int) {
	for range blockCount {
		v, block := f.drawBlock()
		f.writeBlocks(v, block, 1)
	}
	f.commitWrites()
}

// loadVolumes writes every block, and constructs the steady state of uniform overwrites, which
// would take hours to reach. It repeats writes, so that the live part of the log rises from
// oldestLiveFraction to 1. The oldest part, which garbage collection takes during a measurement,
// consists of scattered single blocks. The rest is sequential.
func (f *fixture) loadVolumes() {
	loadedCount := 0
	loadBlocks := func(v *volume, block, blockCount int) {
		progress := float64(loadedCount) / float64(f.blockCount)
		f.writeBlocks(v, block, blockCount)
		for f.random.Float64() > oldestLiveFraction+(1-oldestLiveFraction)*progress {
			f.writeBlocks(v, block, blockCount)
		}
		loadedCount += blockCount
	}
	for loadedCount < f.blockCount/scatteredBlockRatio {
		if v, block := f.drawBlock(); v.tags[block] == tagZeros {
			loadBlocks(v, block, 1)
		}
	}
	for _, v := range f.volumes {
		for block := range v.tags {
			end := block
			for end < min(len(v.tags), block+maxRecordBlockCount) && v.tags[end] == tagZeros {
				end++
			}
			if end > block {
				loadBlocks(v, block, end-block)
			}
		}
	}
	f.commitWrites()
}

func (f *fixture) verifyData(v *volume, block int, data []byte) {
	expected := make([]byte, blockBytes)
	for actual := range slices.Chunk(data, blockBytes) {
		fillBlock(expected, v.tags[block])
		if !bytes.Equal(actual, expected) {
			f.tb.Fatalf("group=%d block=%d starts with %q, expected tag=%d",
				v.group, block, actual[:len(dataMagic)+1], v.tags[block])
		}
		block++
	}
}

func (f *fixture) verifyRandomBlocks(blockCount int) {
	for range blockCount {
		v, block := f.drawBlock()
		readBlocks := f.store.ReadBlocks
		if v.isDeleted {
			readBlocks = f.store.InspectBlocks // ReadBlocks refuses a deleted replica.
		}
		data, err := readBlocks(v.group, volumeID, uint64(block), 1, v.end)
		f.requireSuccess(err)
		f.verifyData(v, block, data)
	}
}
