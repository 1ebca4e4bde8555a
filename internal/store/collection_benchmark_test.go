package store

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/vfs"
)

var (
	collectionVolumeCount   = flag.Int("collection-volumes", 500, "volumes in BenchmarkCollection")
	maxLogBlockCount        = flag.Uint64("log-blocks", 16384, "largest circular log of a volume in the database mix")
	benchmarkGarbagePercent = flag.Uint64("garbage-percent", 0, "tolerated garbage in BenchmarkCollection, relative to the live data")
	isBenchmarkGreedy       = flag.Bool("greedy", false, "select victims regardless of their age in BenchmarkCollection")
)

// requestGenerator draws write requests for groups that share blockCount blocks.
type requestGenerator struct {
	random *rand.Rand
	// firstIndexes has the index of each group's first block, then the total.
	firstIndexes []uint64
	logPositions []uint64
}

// newRequestGenerator gives group i a share of the blocks that is proportional to i^-0.8.
func newRequestGenerator(blockCount uint64, groupCount int) *requestGenerator {
	g := &requestGenerator{random: rand.New(rand.NewPCG(1, 1)), firstIndexes: []uint64{0}, logPositions: make([]uint64, groupCount)}
	totalShare := 0.0
	for index := range groupCount {
		totalShare += math.Pow(float64(index+1), -0.8)
	}
	for index := range groupCount {
		extentCount := uint64(float64(blockCount)*math.Pow(float64(index+1), -0.8)/totalShare/32 + 0.5)
		g.firstIndexes = append(g.firstIndexes, g.firstIndexes[index]+32*max(extentCount, 1))
	}
	return g
}

// drawUniformRequest returns one block.
func (g *requestGenerator) drawUniformRequest() (group int, block, blockCount uint64) {
	index := g.random.Uint64N(g.firstIndexes[len(g.logPositions)])
	group, _ = slices.BinarySearch(g.firstIndexes[1:], index+1)
	return group, index - g.firstIndexes[group], 1
}

// drawDatabaseRequest approximates the writes of the database mix in internal/loadgen/doc.go.
func (g *requestGenerator) drawDatabaseRequest() (group int, block, blockCount uint64) {
	group, block, _ = g.drawUniformRequest()
	groupBlockCount := g.firstIndexes[group+1] - g.firstIndexes[group]
	logBlockCount := min(groupBlockCount/8, *maxLogBlockCount)
	switch choice := g.random.IntN(690); {
	case choice < 300:
		start, recordBytes := g.logPositions[group], 64+g.random.Uint64N(2<<10)
		if g.random.IntN(5) == 0 {
			recordBytes = 2<<10 + g.random.Uint64N(30<<10)
		}
		end := min(start+recordBytes, logBlockCount*BlockSizeBytes)
		g.logPositions[group] = end % (logBlockCount * BlockSizeBytes)
		return group, start / BlockSizeBytes, codec.DivideRoundingUp(end, BlockSizeBytes) - start/BlockSizeBytes
	case choice < 685:
		pageCount := (groupBlockCount - logBlockCount) / 4
		block = logBlockCount + uint64(math.Pow(g.random.Float64(), 4)*float64(pageCount))*2654435761%pageCount*4
		if half := g.random.Uint64N(3); half < 2 {
			return group, block + 2*half, 2
		}
		return group, block, 4
	}
	blockCount = 32 << g.random.IntN(4)
	block -= block % blockCount
	return group, block, min(blockCount, groupBlockCount-block)
}

// BenchmarkCollection counts the disk operations of a store in steady state. It runs in one
// goroutine on the memory filesystem, so its counts are reproducible. A commit has about 32 blocks.
func BenchmarkCollection(b *testing.B) {
	for _, livePercent := range []uint64{6, 25, 50, 70, 80} {
		for _, distribution := range []string{"database", "uniform"} {
			b.Run(fmt.Sprintf("live=%d/%s", livePercent, distribution), func(b *testing.B) {
				g := newRequestGenerator(*benchmarkCapacityBytes*livePercent/100/BlockSizeBytes, *collectionVolumeCount)
				drawRequest := g.drawUniformRequest
				if distribution == "database" {
					drawRequest = g.drawDatabaseRequest
				}
				measureCollection(b, g, drawRequest)
			})
		}
	}
}

func measureCollection(b *testing.B, g *requestGenerator, drawRequest func() (int, uint64, uint64)) {
	filesystem := vfs.NewMemory()
	s := openStore(b, Options{
		Filesystem: filesystem, Directory: testDirectory, CapacityBytes: *benchmarkCapacityBytes,
		garbagePercent: *benchmarkGarbagePercent, usesGreedySelection: *isBenchmarkGreedy,
	})
	template := fillRecord(Record{Kind: KindWrite, Length: 256 * BlockSizeBytes}, 1)
	ends := make([]Sequence, len(g.logPositions))
	var writtenCount, maxDiskBytes uint64
	writeBlocks := func(group int, block, blockCount uint64) {
		ends[group]++
		s.AppendRecord(GroupID(group+1), &Record{
			Sequence: ends[group], Kind: KindWrite, Volume: 1, Offset: block * BlockSizeBytes, Length: blockCount * BlockSizeBytes,
			Data: template.Data[:blockCount*BlockSizeBytes], Checksums: template.Checksums[:blockCount],
		})
		s.SetHorizon(GroupID(group+1), ends[group])
		previousCount := writtenCount
		if writtenCount += blockCount; writtenCount/32 != previousCount/32 {
			commitStore(b, s)
		}
		for isPollDue := writtenCount/512 != previousCount/512; isPollDue; isPollDue = s.GetSpaceState() == SpaceThrottled {
			settleStore(b, s)
			maxDiskBytes = max(maxDiskBytes, s.GetUsage().DiskBytes)
		}
	}
	for group := range ends {
		for block := uint64(0); block < g.firstIndexes[group+1]-g.firstIndexes[group]; block += 32 {
			writeBlocks(group, block, 32)
		}
	}
	writeTwiceCapacity := func() {
		for endCount := writtenCount + 2**benchmarkCapacityBytes/BlockSizeBytes; writtenCount < endCount; {
			writeBlocks(drawRequest())
		}
	}
	writeTwiceCapacity()
	counts, readBytes := map[vfs.OperationKind]float64{}, 0
	filesystem.SetFaultInjector(func(o vfs.Operation) error {
		if counts[o.Kind]++; o.Kind == vfs.OperationRead {
			readBytes += o.Length
		}
		return nil
	})
	before, startCount := s.GetUsage(), writtenCount
	for b.Loop() {
		writeTwiceCapacity()
	}
	after, blockCount := s.GetUsage(), float64(writtenCount-startCount)
	b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/blockCount, "written-B/block")
	b.ReportMetric(float64(after.RelocatedBytes-before.RelocatedBytes)/blockCount, "relocated-B/block")
	b.ReportMetric(float64(after.CheckpointBytes-before.CheckpointBytes)/blockCount, "index-B/block")
	b.ReportMetric(float64(readBytes)/blockCount, "read-B/block")
	b.ReportMetric(counts[vfs.OperationRead]/blockCount, "reads/block")
	b.ReportMetric(counts[vfs.OperationWrite]/blockCount, "writes/block")
	b.ReportMetric(counts[vfs.OperationAllocate], "created-files")
	b.ReportMetric(float64(maxDiskBytes)/float64(after.LiveBytes), "disk/live")

	clear(counts)
	sizeMiB := g.firstIndexes[1] / 256
	for index := range sizeMiB {
		_, err := s.ReadBlocks(1, 1, index*256, 256, maxSequence)
		requireNoError(b, err)
	}
	b.ReportMetric(counts[vfs.OperationRead]/float64(sizeMiB), "reads/sequential-MiB")
}
