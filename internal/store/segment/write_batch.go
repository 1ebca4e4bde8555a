package segment

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/vfs"
)

// requestCostBytes of data take a disk as long as one more request does.
const requestCostBytes = 12 << 10

// WriteBatch performs requests, which are writes to f, with about queueBytes of work at a time.
func (f *File) WriteBatch(requests []vfs.Request, queueBytes int) error {
	for len(requests) > 0 {
		count := 1
		for costBytes := requests[0].Data.CountBytes(); count < len(requests); count++ {
			costBytes += requestCostBytes + requests[count].Data.CountBytes()
			if costBytes > queueBytes {
				break
			}
		}
		if err := f.writeInParallel(requests[:count], queueBytes); err != nil {
			return fmt.Errorf("write segment %d: %w", f.Number, err)
		}
		requests = requests[count:]
	}
	return nil
}

func (f *File) writeInParallel(requests []vfs.Request, queueBytes int) error {
	if len(requests) == 1 {
		return f.WriteVector(requests[0].Data, uint64(requests[0].Offset), queueBytes)
	}
	if _, err := f.AcquireFile(); err != nil { // No eviction may precede recordWrite.
		return err
	}
	defer f.ReleaseFile()
	defer f.recordWrite()
	f.pool.filesystem.WriteBatch(requests)
	for _, request := range requests {
		if request.Err != nil {
			return request.Err
		}
		f.pool.writtenBytes.Add(uint64(request.Data.CountBytes()))
	}
	return nil
}
