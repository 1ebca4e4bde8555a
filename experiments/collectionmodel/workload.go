package main

import (
	"math"
	"math/rand/v2"
)

const (
	volumeCount   = 8
	logBlockCount = 256
)

// workload draws the writes of the database mix in docs/bench.md, or uniform single blocks.
type workload struct {
	random           *rand.Rand
	volumeBlockCount int
	logPositions     [volumeCount]int
}

func (w *workload) drawUniformRequest() (block, blockCount int) {
	return w.random.IntN(volumeCount * w.volumeBlockCount), 1
}

// drawDatabaseRequest gives the first volume 35% of the requests, and the last one 6%.
func (w *workload) drawDatabaseRequest() (block, blockCount int) {
	volume := int(math.Pow(w.random.Float64(), 2) * volumeCount)
	firstBlock := volume * w.volumeBlockCount
	switch choice := w.random.IntN(690); {
	case choice < 300:
		start, recordBytes := w.logPositions[volume], 64+w.random.IntN(2<<10)
		if w.random.IntN(5) == 0 {
			recordBytes = 2<<10 + w.random.IntN(30<<10)
		}
		end := min(start+recordBytes, logBlockCount*blockBytes)
		w.logPositions[volume] = end % (logBlockCount * blockBytes)
		return firstBlock + start/blockBytes, (end+blockBytes-1)/blockBytes - start/blockBytes
	case choice < 685:
		pageCount := (w.volumeBlockCount - logBlockCount) / 4
		rank := int(math.Pow(w.random.Float64(), 4) * float64(pageCount))
		block = firstBlock + logBlockCount + rank*2654435761%pageCount*4
		if half := w.random.IntN(3); half < 2 {
			return block + 2*half, 2
		}
		return block, 4
	}
	blockCount = 32 << w.random.IntN(4)
	return firstBlock + w.random.IntN(w.volumeBlockCount/blockCount)*blockCount, blockCount
}
