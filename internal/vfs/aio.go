package vfs

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From linux/aio_abi.h. read_worker.go and read_batch.go are the two users of this interface.
const (
	aioCommandRead = 0
	aioFlagEventFD = 1
	// aioRingMagic is from fs/aio.c.
	aioRingMagic = 0xa10a10a1
)

// controlBlock is struct iocb on a little-endian machine, and completionEvent is struct io_event.
type controlBlock struct {
	data           uint64
	_, flagsOfRead uint32
	command        uint16
	_              int16
	descriptor     uint32
	buffer, length uint64
	offset         int64
	_              uint64
	flags, eventFD uint32
}

type completionEvent struct {
	data, _   uint64
	result, _ int64
}

// aioContext is an aio_context_t, which is the address of its ring of completions. The zero value is none.
type aioContext struct{ ring *aioRingHeader }

// aioRingHeader is the start of struct aio_ring, which the kernel maps into the process.
type aioRingHeader struct {
	_, _       uint32
	head, tail atomic.Uint32
	magic      uint32
}

func (c aioContext) getID() uintptr { return uintptr(unsafe.Pointer(c.ring)) }

// mayHaveCompletions saves the call of io_getevents for an empty ring, as libaio does.
func (c aioContext) mayHaveCompletions() bool {
	return c.ring.magic != aioRingMagic || c.ring.head.Load() != c.ring.tail.Load()
}

func (c *aioContext) createContext(eventCount uintptr) error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, eventCount, uintptr(unsafe.Pointer(&c.ring)), 0); errno != 0 {
		return fmt.Errorf("io_setup (see the sysctl fs.aio-max-nr): %w", errno)
	}
	return nil
}

// makeReadBlock returns the control block of request, whose completion event will carry data.
func makeReadBlock(data uint64, file *osFile, request *Request) controlBlock {
	return controlBlock{
		data: data, command: aioCommandRead, descriptor: uint32(file.descriptor),
		buffer: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(request.Buffer)))), length: uint64(len(request.Buffer)), offset: request.Offset,
	}
}
