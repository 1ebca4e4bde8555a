package backup

import (
	"context"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const batchBlockCount = 256

var batchBuffers = sync.Pool{New: func() any { return new([batchBlockCount * blockBytes]byte) }}

// batch is a part of a layer's data, whose extents are read or written concurrently.
type batch struct {
	buffer   *[batchBlockCount * blockBytes]byte
	extents  []batchExtent
	length   int64
	requests errgroup.Group
}

// batchExtent is consecutive blocks of a segment, from the block start on.
type batchExtent struct {
	start int64
	data  []byte
}

// iterateBatches divides blocks into batches, in ascending order. Their content is undefined.
func iterateBatches(blocks blockSet, maxExtentBlockCount int64) iter.Seq[*batch] {
	return func(yield func(*batch) bool) {
		current := &batch{}
		for start, end := range blocks.iterateRuns() {
			for start < end {
				start += current.appendExtent(start, min(end, start+maxExtentBlockCount))
				if current.length < batchBlockCount*blockBytes {
					continue
				}
				if !yield(current) {
					return
				}
				current = &batch{}
			}
		}
		if current.length > 0 {
			yield(current)
		}
	}
}

// appendExtent adds as many blocks from start to end as fit, and returns their count.
func (b *batch) appendExtent(start, end int64) int64 {
	if b.buffer == nil {
		b.buffer = batchBuffers.Get().(*[batchBlockCount * blockBytes]byte)
	}
	count := min(end-start, batchBlockCount-b.length/blockBytes)
	b.extents = append(b.extents, batchExtent{start: start, data: b.buffer[b.length:][:count*blockBytes]})
	b.length += count * blockBytes
	return count
}

func (b *batch) getData() []byte { return b.buffer[:b.length] }

// startRequest waits until slots has weight free, and then runs request in the background.
func (b *batch) startRequest(ctx context.Context, slots *semaphore.Weighted, weight int64, request func() error) {
	if slots.Acquire(ctx, weight) != nil {
		b.requests.Go(func() error { return context.Cause(ctx) })
		return
	}
	b.requests.Go(func() error {
		defer slots.Release(weight)
		return request()
	})
}

// batchQueue lets the requests of maxQueuedBatchCount batches run while the next one is prepared.
type batchQueue struct {
	batches []*batch
	// consume, unless it is nil, receives the data of each batch in order, once its requests have succeeded.
	consume func(data []byte) error
}

const maxQueuedBatchCount = 3

func (q *batchQueue) addBatch(b *batch) error {
	q.batches = append(q.batches, b)
	return q.finishBatches(maxQueuedBatchCount)
}

// finishBatches waits until at most remainingCount batches are queued. After an error, the buffers of
// the others are not reused, since their requests may still run.
func (q *batchQueue) finishBatches(remainingCount int) error {
	for len(q.batches) > remainingCount {
		b := q.batches[0]
		q.batches = q.batches[1:]
		err := b.requests.Wait()
		if err == nil && q.consume != nil {
			err = q.consume(b.getData())
		}
		if err != nil {
			return err
		}
		batchBuffers.Put(b.buffer)
	}
	return nil
}
