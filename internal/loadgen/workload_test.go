package loadgen

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/nbd"
)

func TestDatabaseMixMatchesItsDefinition(t *testing.T) {
	const sampleCount = 500_000
	set := &VolumeSet{Workload: WorkloadDatabase}
	for _, sizeBytes := range []uint64{extentBytes, 37 * extentBytes} {
		source := newGenerator(set, sizeBytes, 9, 9)
		var writtenBytes, commitCount, readCount float64
		writeLengths := map[uint32]bool{}
		for range sampleCount {
			next := source.generateAction()
			end := next.position + uint64(next.length)
			if next.length == 0 || (next.position|end)%history.SectorBytes != 0 || end > sizeBytes || next.position/extentBytes != (end-1)/extentBytes {
				t.Fatalf("action %+v is empty, unaligned, or not inside one extent of %d bytes", next, sizeBytes)
			}
			switch next.command {
			case nbd.CommandWrite:
				writtenBytes += float64(next.length)
				writeLengths[next.length] = true
			case nbd.CommandRead:
				readCount++
			}
			if next.isCommit {
				commitCount++
			}
		}
		for name, ratio := range map[string]float64{
			"written blocks": writtenBytes / blockBytes / computeBlocksPerAction(set), "commits": commitCount / 0.3, "reads": readCount / 0.305,
		} {
			if !isInRange(ratio/sampleCount, 0.98, 1.02) {
				t.Errorf("sizeBytes=%d: %s are %.3f of the expected number", sizeBytes, name, ratio/sampleCount)
			}
		}
		if !writeLengths[history.SectorBytes] || !writeLengths[extentBytes] {
			t.Errorf("sizeBytes=%d: no write of 512 B or none of 1 MiB", sizeBytes)
		}
	}
}

func TestWorkingSetExtentsAreDistinctAndInsideTheVolume(t *testing.T) {
	for _, volumeBytes := range []uint64{extentBytes + 512, 100 * extentBytes, DefaultSizeBytes} {
		set, minOffset := newWorkingSet(100, volumeBytes), uint64(0)
		for position := uint64(0); position < set.sizeBytes; position += extentBytes {
			offset := set.getOffset(position)
			if offset < minOffset || offset+extentBytes > volumeBytes {
				t.Fatalf("volumeBytes=%d: position=%d has offset=%d, expected at least %d", volumeBytes, position, offset, minOffset)
			}
			minOffset = offset + extentBytes
		}
	}
}

func TestValidateNamesTheInvalidValue(t *testing.T) {
	for expected, options := range map[string]Options{
		"no volume set":  {},
		"volume count":   {Sets: []VolumeSet{{Count: -1}}},
		"volume size":    {Sets: []VolumeSet{{SizeBytes: 4096}}},
		"mode is":        {Sets: []VolumeSet{{Mode: "fast"}}},
		"workload is":    {Sets: []VolumeSet{{Workload: "mixed"}}},
		"its own sizes":  {Sets: []VolumeSet{{RequestBytes: 4096}}},
		"power of two":   {Sets: []VolumeSet{{Workload: WorkloadRandomRead, RequestBytes: 1536}}},
		"rate is NaN":    {Sets: []VolumeSet{{Rate: math.NaN()}}},
		"set only one":   {Sets: []VolumeSet{{Rate: 1, Depth: 1}}},
		"working set is": {Sets: []VolumeSet{{Count: 2, WorkingSetBytes: extentBytes}}},
		"overlap":        {Sets: []VolumeSet{{Count: 2}, {FirstIndex: 2}}},
		"a burst needs":  {Sets: []VolumeSet{{}}, BurstDuration: time.Second},
	} {
		if err := options.ValidateOptions(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}
