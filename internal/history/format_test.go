package history

import (
	"bytes"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

func TestLoadHistoryRejectsBadInput(t *testing.T) {
	valid := simulateHistory(1, 500).encodeHistory(t, testStartTime)
	changeByte := func(index int) []byte {
		changed := slices.Clone(valid)
		changed[index]++
		return changed
	}
	buildHistory := func(change func(*script)) []byte {
		s := newScript(Volume{Group: "g"})
		change(s)
		return s.encodeHistory(t, testStartTime)
	}
	otherVolume := &script{volumes: map[string]*Volume{}}
	otherVolume.addVolume("w", Volume{Group: "g"})
	for expected, inputs := range map[string][][]byte{
		"read the first":        {nil},
		"expected the prefix":   {changeByte(0)},
		"format version is 3":   {changeByte(len(fileMagic))},
		"incomplete or corrupt": {valid[:len(valid)-1]},
		"crc mismatch":          {changeByte(len(fileMagic) + 1 + 10 + 4)},
		"disjoint volumes":      {valid, valid},
		"is in two histories":   {buildHistory(func(*script) {}), otherVolume.encodeHistory(t, testStartTime)},
		"connectionID=99":       {buildHistory(func(s *script) { s.main.writeSectors(1, 0, 1).ConnectionID = 99 })},
		"volume \"x\"":          {buildHistory(func(s *script) { s.openConnection("x", "east", 1, 1) })},
		"has no sequence":       {buildHistory(func(s *script) { s.main.writeSectors(1, 0, 1).Sequence = 0 })},
		"its runs cover":        {buildHistory(func(s *script) { s.main.readSectors(0, nil).Length *= 2 })},
	} {
		var checker Checker
		var err error
		for _, input := range inputs {
			err = checker.LoadHistory(bytes.NewReader(input))
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

// FuzzCheckHistory mutates the records inside the checksummed stream.
func FuzzCheckHistory(f *testing.F) {
	prefixBytes := len(fileMagic) + 1
	for _, scenario := range scenarios {
		s := newScript(scenario.volume)
		scenario.build(s, true)
		var records bytes.Buffer
		if _, err := records.ReadFrom(s2.NewReader(bytes.NewReader(s.encodeHistory(f, testStartTime)[prefixBytes:]))); err != nil {
			f.Fatal(err)
		}
		f.Add(records.Bytes())
	}
	f.Fuzz(func(t *testing.T, records []byte) {
		file := bytes.NewBuffer(append([]byte(fileMagic), formatVersion))
		stream := s2.NewWriter(file, s2.WriterConcurrency(1), s2.WriterBlockSize(4096))
		if _, err := stream.Write(records); err != nil || stream.Close() != nil {
			t.Fatalf("compress records: %v", err)
		}
		var checker Checker
		if checker.LoadHistory(file) != nil {
			return
		}
		for _, promise := range checker.CheckPromises().Promises {
			if uint64(len(promise.Examples)) != min(promise.ViolationCount, maxExampleCount) {
				t.Fatalf("%s has %d examples for %d violations", promise.Name, len(promise.Examples), promise.ViolationCount)
			}
		}
	})
}

func TestPayloadsIdentifyEverySector(t *testing.T) {
	const writeID, offset = 42, 1 << 40
	volume := &Volume{Name: "v", ID: "1"}
	payloads, data := NewPayloads(1, volume), make([]byte, 4*SectorBytes)
	payloads.FillBuffer(data, writeID, offset)
	if actual, expected := payloads.ComputeChecksum(writeID, offset, uint32(len(data))), crc32.Checksum(data, castagnoliTable); actual != expected {
		t.Errorf("checksum is %d, expected %d", actual, expected)
	}
	expectRuns := func(description string, actual []Run, expected ...Run) {
		t.Helper()
		if !slices.Equal(actual, expected) {
			t.Errorf("%s: runs are %v, expected %v", description, actual, expected)
		}
	}
	expectRuns("intact", payloads.AppendRuns(nil, data, offset), Run{writeID, 4})
	expectRuns("other offset", payloads.AppendRuns(nil, data, offset+SectorBytes), Run{ContentCorrupt, 4})
	expectRuns("recreated volume", NewPayloads(1, &Volume{Name: "v", ID: "2"}).AppendRuns(nil, data, offset), Run{ContentCorrupt, 4})
	expectRuns("later run", NewPayloads(2, volume).AppendRuns(nil, data, offset), Run{ContentEarlierRun, 4})
	clear(data[3*SectorBytes:])
	for index := range SectorBytes {
		data[SectorBytes+index] ^= 1
		expectRuns("flipped bit", payloads.AppendRuns(nil, data, offset), Run{writeID, 1}, Run{ContentCorrupt, 1}, Run{writeID, 1}, Run{ContentZero, 1})
		data[SectorBytes+index] ^= 1
	}
}

func TestHalfOfEachPayloadIsIncompressible(t *testing.T) {
	data := make([]byte, 4<<20)
	NewPayloads(1, &Volume{}).FillBuffer(data, FirstWriteID, 0)
	encoder, err := zstd.NewWriter(nil)
	if err != nil {
		t.Fatal(err)
	}
	if size := len(encoder.EncodeAll(data, nil)); size < len(data)/2 {
		t.Errorf("%d bytes compress to %d, expected at least half", len(data), size)
	}
}
