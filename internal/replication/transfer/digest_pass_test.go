package transfer

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

func TestOnePassComputesTheDigestsOfAllSnapshots(t *testing.T) {
	const blockCount, snapshotCount, changeCount = 10_000, 24, 50
	owner, _ := startNodePair(t, blockCount)
	random, end := rand.New(rand.NewPCG(1, 2)), store.Sequence(blockCount)
	var pin *Pin
	for range snapshotCount {
		for range changeCount {
			end++
			record := createWrite(end, byte(end))
			record.Offset = random.Uint64N(blockCount) * store.BlockSizeBytes
			if end%5 == 0 {
				record.Kind, record.Length, record.Data, record.Checksums = store.KindZero, 3*store.BlockSizeBytes, nil, nil
			}
			owner.AppendRecord(record)
		}
		pin, _ = owner.AddPin(end, math.MaxInt64)
	}
	owner.RaiseHorizon(end)
	owner.AwaitDurable(nil)
	computeTotal := func(sequence store.Sequence, readsData bool) (total store.Digest, stepCount int) {
		owner.runTask(func(task *eventloop.Task) {
			for step := (store.Digest{Next: store.Cursor{Volume: testVolumeID}}); !step.IsDone; stepCount++ {
				var err error
				step, err = owner.group.computeDigest(task, pin, digestRequest{store.Range{End: sequence}, step.Next, readsData})
				if err != nil {
					t.Error(err)
					return
				}
				total.Sum += step.Sum
				total.BlockCount += step.BlockCount
			}
		})
		return total, stepCount
	}
	for index, sequence := range owner.ListPins() {
		actual, stepCount := computeTotal(sequence, false)
		if expected, _ := computeTotal(sequence, true); actual != expected {
			t.Errorf("snapshot %d: digest is %+v, expected %+v", index, actual, expected)
		}
		if (stepCount > 1) != (index == 0) {
			t.Errorf("snapshot %d: stepCount=%d, expected several steps only for the first", index, stepCount)
		}
	}
}
