package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// maxZeroingBytes is the length of each request of a large trim or write-zeroes.
	maxZeroingBytes = 1 << 30
	// sizeRefreshTimeout bounds the check for a resize that precedes the refusal of a write past the end.
	sizeRefreshTimeout = 2 * time.Second
)

// ReadAt implements io.ReaderAt. Like every blocking method, it waits for as long as no owner
// answers; Close ends the wait.
func (d *Device) ReadAt(data []byte, offset int64) (int, error) {
	if err := d.GetError(); err != nil {
		return 0, fmt.Errorf("read volume %q: %w", d.name, err)
	}
	length := min(int64(len(data)), max(d.GetSize()-max(offset, 0), 0))
	byteCount, err := d.executeRange(CommandRead, offset, length, data)
	if err == nil && length < int64(len(data)) {
		err = io.EOF
	}
	return int(byteCount), err
}

// WriteAt implements io.WriterAt. Data beyond MaxPayloadBytes is written by several requests, in order.
func (d *Device) WriteAt(data []byte, offset int64) (int, error) {
	byteCount, err := d.executeRange(CommandWrite, offset, int64(len(data)), data)
	return int(byteCount), err
}

// TrimRange releases the space of a range, which then reads as zeros.
func (d *Device) TrimRange(offset, length int64) error {
	_, err := d.executeRange(CommandTrim, offset, length, nil)
	return err
}

// WriteZeroes sets a range to zeros.
func (d *Device) WriteZeroes(offset, length int64) error {
	_, err := d.executeRange(CommandWriteZeroes, offset, length, nil)
	return err
}

// FlushWrites returns, on a volume in synchronous mode, once every write acknowledged before the call
// is durable in a second region. In asynchronous mode an acknowledged write is already durable, so
// an exclusive attachment usually answers without a request.
func (d *Device) FlushWrites() error {
	if err := d.executeRequest(&Request{Command: CommandFlush}); err != nil {
		return fmt.Errorf("flush volume %q: %w", d.name, err)
	}
	return nil
}

// maxStatusRequestCount bounds the concurrent requests of HasData.
const maxStatusRequestCount = 32

// HasData reports whether a range has an allocated block.
func (d *Device) HasData(offset, length int64) (bool, error) {
	if err := d.checkRange(CommandBlockStatus, offset, length); err != nil {
		return false, fmt.Errorf("block status of volume %q: offset=%d length=%d: %w", d.name, offset, length, err)
	}
	requests, ctx := errgroup.WithContext(context.Background())
	requests.SetLimit(maxStatusRequestCount)
	for start, end := offset, offset+length; start < end && ctx.Err() == nil; start += maxStatusBytes {
		requests.Go(func() error { return d.requireHole(start, min(end, start+maxStatusBytes)) })
	}
	err := requests.Wait()
	if errors.Is(err, errAllocated) {
		return true, nil
	}
	return false, err
}

var errAllocated = errors.New("the range has an allocated block")

// requireHole returns errAllocated unless the bytes from start to end, at most maxStatusBytes, are a hole.
func (d *Device) requireHole(start, end int64) error {
	for start < end {
		request := Request{Command: CommandBlockStatus, Offset: uint64(start), Length: uint32(end - start)}
		if err := d.executeRequest(&request); err != nil {
			return fmt.Errorf("block status of volume %q: offset=%d: %w", d.name, start, err)
		}
		for _, extent := range request.Extents {
			if !extent.IsZero && start < end {
				return errAllocated
			}
			start += int64(extent.LengthBytes)
		}
	}
	return nil
}

// executeRange performs command in consecutive requests, and returns the bytes that have completed.
func (d *Device) executeRange(command Command, offset, length int64, data []byte) (completedBytes int64, err error) {
	maxRequestBytes := int64(maxZeroingBytes)
	if data != nil {
		maxRequestBytes = MaxPayloadBytes
	}
	err = d.checkRange(command, offset, length)
	for err == nil && completedBytes < length {
		requestBytes := min(length-completedBytes, maxRequestBytes)
		request := Request{Command: command, Offset: uint64(offset + completedBytes), Length: uint32(requestBytes)}
		if data != nil {
			request.Data = data[completedBytes:][:requestBytes]
		}
		if err = d.executeRequest(&request); err == nil {
			completedBytes += requestBytes
		}
	}
	if err != nil {
		err = fmt.Errorf("%s of volume %q: offset=%d length=%d: %w", command, d.name, offset, length, err)
	}
	return completedBytes, err
}

// checkRange refuses a range as a whole, so that a bad call changes nothing.
func (d *Device) checkRange(command Command, offset, length int64) error {
	if offset < 0 || length < 0 {
		return fmt.Errorf("%w: the offset or length is negative", ErrInvalid)
	}
	if length == 0 || length <= d.GetSize()-offset {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), sizeRefreshTimeout)
	defer cancel()
	// If no controller answers, the known size decides.
	sizeBytes, _ := d.RefreshSize(ctx)
	if err := d.GetError(); err != nil {
		return err
	}
	return checkDeviceRange(command, uint64(offset), uint64(length), uint64(sizeBytes))
}

func (d *Device) executeRequest(request *Request) error {
	completed := make(chan struct{})
	request.OnComplete = func(*Request) { close(completed) }
	d.SubmitRequest(request)
	<-completed
	return request.Err
}

// RefreshSize asks the cluster for the volume's size. It does not wait for an owner, and returns
// GetSize, even with an error.
func (d *Device) RefreshSize(ctx context.Context) (int64, error) {
	volume, err := d.client.GetVolume(ctx, d.name)
	if err == nil {
		d.applyVolume(volume)
		err = d.GetError()
	}
	if err != nil {
		err = fmt.Errorf("refresh size of volume %q: %w", d.name, err)
	}
	return d.GetSize(), err
}
