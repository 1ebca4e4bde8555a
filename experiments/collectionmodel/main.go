// Command collectionmodel counts the blocks that garbage collection copies, without any I/O.
// See journal/garbage-collection.md.
package main

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	blockBytes        = 4096
	segmentCount      = 2048
	segmentBlockCount = 1024
	capacityCount     = segmentCount * segmentBlockCount
	hotStream         = 0
	logStream         = 1
	coldStream        = 2
)

var (
	fillPercent     = flag.Int("fill-percent", 70, "live blocks relative to the capacity")
	ageExponent     = flag.Float64("age-exponent", 0.5, "weight of a victim's age")
	logWeight       = flag.Float64("log-weight", 1, "factor of a log segment's score")
	generationCount = flag.Int("generations", 1, "cold streams, by the number of copies")
	hotRule         = flag.String("hot", "none", "writes that go to a second log: none, log or recent")
	isUniform       = flag.Bool("uniform", false, "write uniform single blocks")
	homePercent     = flag.Int("home-percent", 0, "share of the segments whose dead blocks take the copies")
	usesFrequency   = flag.Bool("frequency", false, "select the cold stream by the block's write count")
)

type segment struct {
	blocks                      []int32
	liveCount, stream, sealTime int
}

type model struct {
	homeNumbers, deadAddresses         []int
	deadRunCount                       int
	segments                           [segmentCount]segment
	freeNumbers                        []int
	openNumbers                        map[int]int
	addresses, writeTimes, writeCounts []int32
	writtenCount, copiedCount          int
	readBlockCounts, readRequestCounts [3]int
}

func (m *model) appendBlock(stream int, block int32) {
	number, isOpen := m.openNumbers[stream]
	if !isOpen {
		number, m.freeNumbers = m.freeNumbers[0], m.freeNumbers[1:]
		m.openNumbers[stream] = number
	}
	if address := m.addresses[block]; address != 0 {
		m.segments[address/segmentBlockCount].liveCount--
	}
	target := &m.segments[number]
	m.addresses[block] = int32(number*segmentBlockCount + len(target.blocks))
	target.blocks = append(target.blocks, block)
	target.liveCount++
	if len(target.blocks) == segmentBlockCount {
		target.stream, target.sealTime = stream, m.writtenCount
		delete(m.openNumbers, stream)
	}
}

// replaceDeadBlock copies block into the home segment with the most dead blocks, which is never a victim.
func (m *model) replaceDeadBlock(block int32) {
	if len(m.deadAddresses) == 0 {
		number := slices.MinFunc(m.homeNumbers, func(a, b int) int {
			return m.segments[a].liveCount - m.segments[b].liveCount
		})
		previousAddress := 0
		for index, stored := range m.segments[number].blocks {
			if address := number*segmentBlockCount + index; int(m.addresses[stored]) != address {
				if address != previousAddress+1 {
					m.deadRunCount++
				}
				m.deadAddresses, previousAddress = append(m.deadAddresses, address), address
			}
		}
	}
	address := m.deadAddresses[0]
	m.deadAddresses = m.deadAddresses[1:]
	m.segments[m.addresses[block]/segmentBlockCount].liveCount--
	m.segments[address/segmentBlockCount].liveCount++
	m.segments[address/segmentBlockCount].blocks[address%segmentBlockCount] = block
	m.addresses[block] = int32(address)
}

func (m *model) selectVictim() (victimNumber int) {
	bestScore := 0.0
	for number, s := range &m.segments {
		// The small term makes a fully live segment a victim, which fills the home segments.
		score := (float64(segmentBlockCount-s.liveCount) + 1e-9) / float64(s.liveCount)
		score *= math.Pow(float64(m.writtenCount-s.sealTime+1), *ageExponent)
		if s.stream == logStream {
			score *= *logWeight
		}
		if s.sealTime != 0 && score > bestScore {
			victimNumber, bestScore = number, score
		}
	}
	return victimNumber
}

func (m *model) collectSegment(number int) {
	victim, previousIndex := &m.segments[number], -segmentBlockCount
	stream := min(max(victim.stream+1, coldStream), coldStream+*generationCount-1)
	for index, block := range victim.blocks {
		if int(m.addresses[block]) != number*segmentBlockCount+index {
			continue
		}
		for maxGapCount := range m.readBlockCounts {
			if index-previousIndex-1 <= maxGapCount {
				m.readBlockCounts[maxGapCount] += index - previousIndex
			} else {
				m.readBlockCounts[maxGapCount]++
				m.readRequestCounts[maxGapCount]++
			}
		}
		if *usesFrequency {
			stream = coldStream + min(int(m.writeCounts[block])*len(m.addresses)/m.writtenCount, 2)
		}
		previousIndex = index
		m.copiedCount++
		if *homePercent > 0 {
			m.replaceDeadBlock(block)
		} else {
			m.appendBlock(stream, block)
		}
	}
	*victim = segment{blocks: victim.blocks[:0]}
	m.freeNumbers = append(m.freeNumbers, number)
}

func (m *model) writeBlock(block int, isLog bool) {
	for len(m.freeNumbers) < 8 {
		m.collectSegment(m.selectVictim())
	}
	// The index's update buffers hold about a thirtieth of the stored blocks.
	isRecent := m.writtenCount-int(m.writeTimes[block]) < len(m.addresses)/30
	stream := logStream
	if *hotRule == "log" && isLog || *hotRule == "recent" && isRecent {
		stream = hotStream
	}
	m.writtenCount++
	m.writeCounts[block]++
	m.writeTimes[block] = int32(m.writtenCount)
	m.appendBlock(stream, int32(block))
}

func main() {
	flag.Parse()
	w := &workload{random: rand.New(rand.NewPCG(1, 1))}
	w.volumeBlockCount = capacityCount * *fillPercent / 100 / volumeCount / 256 * 256
	storedCount, drawRequest := volumeCount*w.volumeBlockCount, w.drawDatabaseRequest
	if *isUniform {
		drawRequest = w.drawUniformRequest
	}
	m := &model{
		openNumbers: map[int]int{}, addresses: make([]int32, storedCount),
		writeTimes: make([]int32, storedCount), writeCounts: make([]int32, storedCount),
	}
	for number := 1; number < segmentCount; number++ {
		if number <= segmentCount**homePercent/100 {
			m.homeNumbers = append(m.homeNumbers, number)
			m.segments[number].blocks = make([]int32, segmentBlockCount)
		} else {
			m.freeNumbers = append(m.freeNumbers, number)
		}
	}
	for block := range storedCount {
		m.writeBlock(block, false)
	}
	const phaseCount = 4 * capacityCount
	for range 2 { // The first phase is the warm-up.
		m.copiedCount, m.readBlockCounts, m.readRequestCounts = 0, [3]int{}, [3]int{}
		m.deadRunCount = 0
		for endCount := m.writtenCount + phaseCount; m.writtenCount < endCount; {
			block, count := drawRequest()
			for index := range count {
				m.writeBlock(block+index, block%w.volumeBlockCount < logBlockCount)
			}
		}
	}
	fmt.Printf("copied %.3f, random writes %.3f",
		float64(m.copiedCount)/phaseCount, float64(m.deadRunCount)/phaseCount)
	for gapCount, blockCount := range m.readBlockCounts {
		fmt.Printf("; gap %d: read %.3f in %.3f", gapCount,
			float64(blockCount)/phaseCount, float64(m.readRequestCounts[gapCount])/phaseCount)
	}
	fmt.Println()
}
