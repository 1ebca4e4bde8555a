package main

import (
	"math"
	"path/filepath"

	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	// segmentDataCount is the number of blocks before a segment's summary.
	segmentDataCount    = 8 * frameBlockCount
	segmentBlockCount   = segmentDataCount + 1
	minFreeSegmentCount = 4
)

type segment struct {
	firstAddress, liveCount int
	// sealNumber is 0 unless the segment is full.
	sealNumber      int
	summaryChecksum uint32
	// isLive is charged as one bit for each block. It includes versions that a buffered update replaces.
	isLive [segmentDataCount]bool
	// generation distinguishes the addresses of successive uses of the segment.
	generation uint8
}

type segmentWriter struct {
	segment  *segment
	versions []version
}

// logStore is design A. An index address is a segment generation (8 bits) and a block address (24).
type logStore struct {
	file                  *countedFile
	tree                  *bufferedTree
	segments              []segment
	freeSegments          []*segment
	logWriter, coldWriter segmentWriter
	lastSealNumber        int
	summary, victimData   []byte
}

const addressMask = 1<<24 - 1

func createLogStore(directory string, capacityCount, storedCount int) *logStore {
	dataCount := capacityCount - storedCount/leafBlockCount
	s := &logStore{
		file:       createFile(filepath.Join(directory, "log"), dataCount),
		segments:   make([]segment, dataCount/segmentBlockCount),
		summary:    vfs.AllocateBuffer(blockBytes),
		victimData: vfs.AllocateBuffer(segmentDataCount * blockBytes),
	}
	memoryBytes := storedCount - capacityCount/8
	s.tree = createTree(filepath.Join(directory, "index"), storedCount, memoryBytes, s.discardVersion)
	for index := range s.segments {
		s.segments[index].firstAddress = index * segmentBlockCount
		s.freeSegments = append(s.freeSegments, &s.segments[index])
	}
	return s
}

func (s *logStore) getFiles() (data, index *countedFile) { return s.file, s.tree.file }

func (s *logStore) discardVersion(v version) {
	address := int(v.address & addressMask)
	owner, index := &s.segments[address/segmentBlockCount], address%segmentBlockCount
	if owner.generation == uint8(v.address>>24) && owner.isLive[index] {
		owner.isLive[index] = false
		owner.liveCount--
	}
}

func (s *logStore) commitFrame(frame []byte, versions []version) {
	for len(s.freeSegments) < minFreeSegmentCount {
		s.collectSegment(s.selectVictim())
	}
	s.appendBlocks(&s.logWriter, frame, versions)
	requireNoError(s.file.file.SyncData())
}

func (s *logStore) appendBlocks(writer *segmentWriter, data []byte, versions []version) {
	for len(versions) > 0 {
		if writer.segment == nil {
			writer.segment, s.freeSegments = s.freeSegments[0], s.freeSegments[1:]
		}
		target, start := writer.segment, len(writer.versions)
		count := min(len(versions), segmentDataCount-start)
		s.file.writeBlocks(getBlocks(data, 0, count), target.firstAddress+start)
		for index, v := range versions[:count] {
			if v.sequence != 0 {
				v.address = uint32(target.generation)<<24 | uint32(target.firstAddress+start+index)
				target.isLive[start+index] = true
				target.liveCount++
				s.tree.insertVersion(v)
			}
		}
		writer.versions = append(writer.versions, versions[:count]...)
		data, versions = data[count*blockBytes:], versions[count:]
		if len(writer.versions) == segmentDataCount {
			encodeSummary(s.summary, writer.versions)
			s.file.writeBlocks(s.summary, target.firstAddress+segmentDataCount)
			s.lastSealNumber++
			target.sealNumber, target.summaryChecksum = s.lastSealNumber, computeChecksum(s.summary)
			writer.segment, writer.versions = nil, writer.versions[:0]
		}
	}
}

func (s *logStore) selectVictim() (victim *segment) {
	bestScore := 0.0
	for index := range s.segments {
		candidate := &s.segments[index]
		age := float64(s.lastSealNumber - candidate.sealNumber + 1)
		garbageRatio := float64(segmentDataCount-candidate.liveCount) / float64(candidate.liveCount)
		if score := garbageRatio * math.Sqrt(age); candidate.sealNumber != 0 && score > bestScore {
			victim, bestScore = candidate, score
		}
	}
	return victim
}

// collectSegment reads no leaf: a block is live if its bit is set and no buffered update replaces it.
func (s *logStore) collectSegment(victim *segment) {
	s.file.readBatch(s.file.makeRequest(s.summary, victim.firstAddress+segmentDataCount))
	requireChecksum(s.summary, victim.summaryChecksum)
	var versions []version
	var requests []vfs.Request
	runStart, runEnd := 0, 0
	for index, isLive := range victim.isLive {
		if !isLive {
			continue
		}
		v := decodeSummaryEntry(s.summary, index, victim.firstAddress+index)
		parent, updateIndex, exists := s.tree.searchUpdates(v.block)
		if exists && parent.updates[updateIndex].sequence != v.sequence {
			continue
		}
		versions = append(versions, v)
		if len(requests) == 0 || index-runEnd > *maxGapCount {
			requests, runStart = append(requests, vfs.Request{}), index
		}
		runEnd = index + 1
		buffer := getBlocks(s.victimData, runStart, runEnd-runStart)
		requests[len(requests)-1] = s.file.makeRequest(buffer, victim.firstAddress+runStart)
	}
	s.file.readBatch(requests...)
	for index, v := range versions {
		data := getBlocks(s.victimData, int(v.address)-victim.firstAddress, 1)
		requireChecksum(data, v.checksum)
		copy(getBlocks(s.victimData, index, 1), data)
	}
	s.appendBlocks(&s.coldWriter, s.victimData, versions)
	*victim = segment{firstAddress: victim.firstAddress, generation: victim.generation + 1}
	s.freeSegments = append(s.freeSegments, victim)
}

func (s *logStore) readBlock(block uint32, data []byte) {
	v := s.tree.findVersion(block)
	s.file.readBatch(s.file.makeRequest(data, int(v.address&addressMask)))
	requireChecksum(data, v.checksum)
}
