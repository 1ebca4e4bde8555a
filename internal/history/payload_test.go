package history

import (
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
)

func TestIncompressiblePayloadsAreVerified(t *testing.T) {
	const sectorCount, offset = 256, 8 * SectorBytes
	volume, data := &Volume{Name: "v"}, make([]byte, sectorCount*SectorBytes)
	NewPayloads(1, volume).WithIncompressibleSectors(true).FillBuffer(data, FirstWriteID, offset)
	if sizeBytes := len(s2.EncodeBetter(nil, data)); sizeBytes < len(data) {
		t.Errorf("%d bytes compress to %d", len(data), sizeBytes)
	}
	data[len(data)-1] ^= 1
	for runID, content := range map[uint64]Content{1: FirstWriteID, 2: ContentEarlierRun} {
		actual := NewPayloads(runID, volume).AppendRuns(nil, data, offset)
		if expected := []Run{{content, sectorCount - 1}, {ContentCorrupt, 1}}; !slices.Equal(actual, expected) {
			t.Errorf("runID=%d: runs are %v, expected %v", runID, actual, expected)
		}
	}
}
