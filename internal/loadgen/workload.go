package loadgen

import (
	"math/rand/v2"

	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/nbd"
)

// Workload selects the requests of a VolumeSet.
type Workload string

// The workloads.
const (
	WorkloadDatabase        Workload = "database"
	WorkloadRandomWrite     Workload = "random-write"
	WorkloadSequentialWrite Workload = "sequential-write"
	WorkloadRandomRead      Workload = "random-read"
	WorkloadSequentialRead  Workload = "sequential-read"
	// WorkloadCommit is WorkloadRandomWrite with a flush after each write.
	WorkloadCommit Workload = "commit"
)

// Workloads lists every Workload.
var Workloads = []Workload{
	WorkloadDatabase, WorkloadRandomWrite, WorkloadSequentialWrite, WorkloadRandomRead, WorkloadSequentialRead, WorkloadCommit,
}

const (
	blockBytes = 4096
	pageBytes  = 16 << 10
	// extentBytes is the unit in which a working set is scattered. No request crosses an extent.
	extentBytes = 1 << 20
	// maxLogBytes bounds the circular log, which otherwise takes the first eighth of a working set.
	maxLogBytes = 64 << 20
	// pageScatterFactor is a prime above any page count, so multiplying by it permutes the pages.
	pageScatterFactor = 2654435761
)

// uniformPattern describes a workload whose requests all have one command and size.
type uniformPattern struct {
	command                nbd.Command
	defaultBytes           uint32
	isSequential, isCommit bool
}

var uniformPatterns = map[Workload]uniformPattern{
	WorkloadRandomWrite:     {command: nbd.CommandWrite, defaultBytes: blockBytes},
	WorkloadSequentialWrite: {command: nbd.CommandWrite, defaultBytes: extentBytes, isSequential: true},
	WorkloadRandomRead:      {command: nbd.CommandRead, defaultBytes: blockBytes},
	WorkloadSequentialRead:  {command: nbd.CommandRead, defaultBytes: extentBytes, isSequential: true},
	WorkloadCommit:          {command: nbd.CommandWrite, defaultBytes: blockBytes, isCommit: true},
}

// action is one unit of offered load: a request, or a write and the flush that follows its reply.
type action struct {
	command nbd.Command
	// position is a byte offset in the volume's working set.
	position uint64
	length   uint32
	// isCommit means that a flush follows, unless isFUA is set.
	isCommit, isFUA bool
}

// workingSet maps positions to the extents that are scattered over a volume. The mapping depends
// only on the two sizes, so that a later run finds what an earlier one wrote.
type workingSet struct {
	sizeBytes uint64
	// strideExtentCount is the number of volume extents for each extent of the working set.
	strideExtentCount uint64
}

func newWorkingSet(extentCount, volumeBytes uint64) workingSet {
	extentCount = min(extentCount, volumeBytes/extentBytes)
	return workingSet{sizeBytes: extentCount * extentBytes, strideExtentCount: volumeBytes / extentBytes / extentCount}
}

func (w workingSet) getOffset(position uint64) uint64 {
	index := position / extentBytes
	return (index*w.strideExtentCount+(index+1)*pageScatterFactor%w.strideExtentCount)*extentBytes + position%extentBytes
}

// generator produces one volume's actions.
type generator struct {
	random *rand.Rand
	// pattern and requestBytes apply unless requestBytes is 0, which selects the database mix.
	pattern                         uniformPattern
	requestBytes                    uint32
	sizeBytes, logBytes             uint64
	logPosition, sequentialPosition uint64
}

func newGenerator(set *VolumeSet, workingSetBytes, seed, stream uint64) *generator {
	return &generator{
		random: rand.New(rand.NewPCG(seed, stream)), pattern: uniformPatterns[set.Workload], requestBytes: set.RequestBytes,
		sizeBytes: workingSetBytes, logBytes: min(workingSetBytes/8, maxLogBytes),
	}
}

func (g *generator) generateAction() action {
	if g.requestBytes == 0 {
		return g.generateDatabaseAction()
	}
	length := uint64(g.requestBytes)
	position := g.sequentialPosition
	if g.pattern.isSequential {
		g.sequentialPosition = (position + length) % g.sizeBytes
	} else {
		position = g.random.Uint64N(g.sizeBytes/length) * length
	}
	return action{command: g.pattern.command, position: position, length: g.requestBytes, isCommit: g.pattern.isCommit}
}

// generateDatabaseAction draws from the table in doc.go.
func (g *generator) generateDatabaseAction() action {
	switch permille := g.random.IntN(1000); {
	case permille < 300:
		return g.generateLogCommit()
	case permille < 685:
		return g.generatePageAction(nbd.CommandWrite)
	case permille < 985:
		return g.generatePageAction(nbd.CommandRead)
	case permille < 990:
		return g.generateRangeAction(nbd.CommandWrite, 128<<10)
	case permille < 995:
		return g.generateRangeAction(nbd.CommandRead, 128<<10)
	case permille < 999:
		return g.generateRangeAction(nbd.CommandTrim, 16<<10)
	default:
		return g.generateRangeAction(nbd.CommandWriteZeroes, 16<<10)
	}
}

// generateLogCommit appends a record to the circular log. The write is rounded outward to its
// alignment, so it rewrites the partly filled tail of the previous commit.
func (g *generator) generateLogCommit() action {
	recordBytes := 64 + g.random.Uint64N(2<<10)
	if g.random.IntN(5) == 0 {
		recordBytes = 2<<10 + g.random.Uint64N(30<<10)
	}
	alignment := uint64(blockBytes)
	if g.random.IntN(4) == 0 {
		alignment = history.SectorBytes
	}
	start := g.logPosition / alignment * alignment
	recordEnd := min(g.logPosition+recordBytes, g.logBytes, (start/extentBytes+1)*extentBytes)
	end := (recordEnd + alignment - 1) / alignment * alignment
	g.logPosition = recordEnd % g.logBytes
	return action{command: nbd.CommandWrite, position: start, length: uint32(end - start), isCommit: true, isFUA: g.random.IntN(5) == 0}
}

// generatePageAction selects a page whose rank is the fourth power of a uniform variate.
func (g *generator) generatePageAction(command nbd.Command) action {
	pageCount := (g.sizeBytes - g.logBytes) / pageBytes
	variate := g.random.Float64()
	rank := uint64(variate * variate * variate * variate * float64(pageCount))
	page := action{command: command, position: g.logBytes + rank*pageScatterFactor%pageCount*pageBytes, length: pageBytes}
	if half := g.random.Uint64N(3); half < 2 {
		page.position, page.length = page.position+half*pageBytes/2, pageBytes/2
	}
	return page
}

// generateRangeAction selects an aligned range of 1, 2, 4 or 8 times minBytes anywhere in the working set.
func (g *generator) generateRangeAction(command nbd.Command, minBytes uint64) action {
	length := minBytes << g.random.IntN(4)
	return action{command: command, position: g.random.Uint64N(g.sizeBytes/length) * length, length: uint32(length)}
}

// computeBlocksPerAction returns the mean number of blocks that one action contributes to the set's rate.
func computeBlocksPerAction(set *VolumeSet) float64 {
	if set.Workload != WorkloadDatabase {
		return float64(set.RequestBytes) / blockBytes
	}
	const sampleCount = 1 << 20
	sampler := newGenerator(set, 4*extentBytes, 0, 0)
	var writtenBytes uint64
	for range sampleCount {
		if sample := sampler.generateAction(); sample.command == nbd.CommandWrite {
			writtenBytes += uint64(sample.length)
		}
	}
	return float64(writtenBytes) / blockBytes / sampleCount
}
