package backup

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// simulateMonth returns the blocks that a month of backups uploads after the first, for each changed
// block, and the most that one backup needs, for each block of data.
func simulateMonth(backupCount int, writtenFraction float64, isSkewed bool) (uploadRatio, storageRatio float64) {
	const segmentCount, blockCount = 8, 1 << 15
	random := rand.New(rand.NewPCG(1, 2))
	var uploadedCount, changedCount int64
	storedCounts := make([]int64, backupCount)
	for index := range int64(segmentCount) {
		layers, tables := []layer{{DataBlockCount: blockCount}}, []blockSet{nil}
		for backupIndex := range backupCount {
			changed := createBlockSet(blockCount)
			for range int(writtenFraction * blockCount / 2) {
				pageCount := int64(blockCount / 2)
				if isSkewed && random.IntN(10) < 8 {
					pageCount /= 5
				}
				start := 2 * random.Int64N(pageCount)
				changed.addRange(start, start+2)
			}
			changedCount += changed.countBlocks()
			plan := planLayer(segmentKey{Index: index}, layers, blockCount, changed.countBlocks())
			if plan.keptCount == 0 {
				changed.addRange(0, blockCount)
			}
			for _, table := range tables[max(plan.keptCount, 1):] {
				changed.addSet(table)
			}
			uploadedCount += changed.countBlocks()
			layers = append(layers[:plan.keptCount],
				layer{DataBlockCount: changed.countBlocks(), MergeCount: plan.mergeCount})
			tables = append(tables[:plan.keptCount], changed)
			for _, l := range layers {
				storedCounts[backupIndex] += l.DataBlockCount
			}
		}
	}
	for _, storedCount := range storedCounts {
		storageRatio = max(storageRatio, float64(storedCount)/segmentCount/blockCount)
	}
	return float64(uploadedCount) / float64(changedCount), storageRatio
}

func TestMonthOfOverwritesUploadsAtMostThreeTimesTheChanges(t *testing.T) {
	for backupCount, fractions := range map[int][]float64{
		720:  {0.0002, 0.001, 0.0015, 0.002, 0.003, 0.005, 0.01, 0.015, 0.05},
		30:   {0.01, 0.035, 0.124, 0.5, 2},
		2880: {0.0002, 0.00125},
	} {
		for _, fraction := range fractions {
			t.Run(fmt.Sprintf("backups=%d/written=%g", backupCount, fraction), func(t *testing.T) {
				t.Parallel()
				for _, isSkewed := range []bool{false, true} {
					uploadRatio, storageRatio := simulateMonth(backupCount, fraction, isSkewed)
					t.Logf("isSkewed=%t uploadRatio=%.2f storageRatio=%.2f", isSkewed, uploadRatio, storageRatio)
					if uploadRatio > 3 || storageRatio > 2.1 {
						t.Error("expected uploadRatio <= 3 and storageRatio <= 2.1")
					}
				}
			})
		}
	}
}

func TestSegmentsAreBoundedAtEverySize(t *testing.T) {
	for sizeBytes := int64(512); sizeBytes <= maxVolumeBytes; sizeBytes *= 2 {
		volume := Volume{SizeBytes: sizeBytes, SegmentBytes: chooseSegmentBytes(sizeBytes)}
		if count := volume.countSegments(); count > largeSegmentCount || volume.SegmentBytes > maxSegmentBytes {
			t.Errorf("%d bytes have %d segments of %d bytes", sizeBytes, count, volume.SegmentBytes)
		}
	}
}
