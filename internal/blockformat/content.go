package blockformat

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const (
	sectorBytes = 512
	blockBytes  = 4096
	// chunkBytes is the size of the largest read or write.
	chunkBytes = 1 << 20
)

// errForeignData means that a device has data which no interrupted format has written.
var errForeignData = errors.New("the device has data")

// blockFilter reports whether block, which was read at offset and is not zero, belongs to a format.
type blockFilter func(offset int64, block []byte) (bool, error)

// openedDevice bypasses the page cache, which does not show the writes of a mapping above the device.
type openedDevice struct {
	Formatter
	file *os.File
	// buffer has chunkBytes, aligned for O_DIRECT.
	buffer []byte
}

// runWithDevice first syncs the device, so that HasData covers every earlier write.
func (f Formatter) runWithDevice(useDevice func(openedDevice) error) error {
	file, err := f.openFile(os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Sync(); err != nil {
		return err
	}
	buffer, err := unix.Mmap(-1, 0, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return fmt.Errorf("allocate %d aligned bytes: %w", chunkBytes, err)
	}
	defer func() { _ = unix.Munmap(buffer) }()
	return useDevice(openedDevice{f, file, buffer})
}

func (f Formatter) openFile(flags int) (*os.File, error) {
	information, err := os.Stat(f.DevicePath)
	if err != nil {
		return nil, err
	}
	if !information.Mode().IsRegular() {
		flags |= unix.O_DIRECT
	}
	return os.OpenFile(f.DevicePath, flags, 0)
}

// readChunk returns the bytes from offset to end, at most chunkBytes. The next call on d overwrites them.
func (d openedDevice) readChunk(offset, end int64) ([]byte, error) {
	content := d.buffer[:min(end-offset, chunkBytes)]
	if _, err := d.file.ReadAt(content, offset); err != nil {
		return nil, fmt.Errorf("read %d bytes of %s at offset %d: %w", len(content), d.DevicePath, offset, err)
	}
	return content, nil
}

// deviceWrite is a write of whole blocks.
type deviceWrite struct {
	offset  int64
	content []byte
}

// writeSynced returns once writes are durable. Each chunkBytes of a write are one request.
func (d openedDevice) writeSynced(writes ...deviceWrite) (err error) {
	if len(writes) == 0 {
		return nil
	}
	file, err := d.openFile(os.O_WRONLY)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for _, write := range writes {
		for index := 0; index < len(write.content); index += chunkBytes {
			length := copy(d.buffer, write.content[index:])
			if _, err := file.WriteAt(d.buffer[:length], write.offset+int64(index)); err != nil {
				return err
			}
		}
	}
	return file.Sync()
}

var zeroChunk [chunkBytes]byte

func isZero(content []byte) bool { return bytes.Equal(content, zeroChunk[:len(content)]) }

// eraseFormat is the one check before every format. It returns errForeignData, and writes nothing,
// unless isOwnBlock accepts each allocated block that is not zero. It then zeroes those blocks, except markers.
func (d openedDevice) eraseFormat(isOwnBlock blockFilter) error {
	var erasures []deviceWrite
	err := d.visitChunks(0, d.SizeBytes, func(chunkOffset int64, content []byte) error {
		// The blocks from otherStart to the present one are neither zero nor the format's.
		otherStart := chunkOffset
		for index := 0; index < len(content); index += blockBytes {
			offset, block := chunkOffset+int64(index), content[index:min(index+blockBytes, len(content))]
			if !isZero(block) && !isMarker(block) {
				isOwn, err := isOwnBlock(offset, block)
				if err != nil {
					return err
				} else if !isOwn {
					continue
				}
				erasures = append(erasures, deviceWrite{offset, zeroChunk[:len(block)]})
			}
			if err := d.requireHole(otherStart, offset); err != nil {
				return err
			}
			otherStart = offset + blockBytes
		}
		return d.requireHole(otherStart, chunkOffset+int64(len(content)))
	})
	if err != nil {
		return err
	}
	return d.writeSynced(erasures...)
}

// requireHole returns errForeignData unless the blocks from start to end, none of which is zero, are
// the noise to which a mapping decrypts a hole of its volume.
func (d openedDevice) requireHole(start, end int64) error {
	if start >= end {
		return nil
	}
	if d.isPlaintext {
		if hasData, err := d.HasData(start, end-start); err != nil || !hasData {
			return err
		}
	}
	return errForeignData
}

// visitChunks calls visitChunk for the first chunk of the device, and for each other one from start to
// end that has an allocated block.
func (d openedDevice) visitChunks(start, end int64, visitChunk func(offset int64, content []byte) error) error {
	if start > 0 {
		if hasData, err := d.HasData(start, end-start); err != nil || !hasData {
			return err
		}
	}
	if chunkCount := (end - start + chunkBytes - 1) / chunkBytes; chunkCount > 1 {
		middle := start + chunkCount/2*chunkBytes
		if err := d.visitChunks(start, middle, visitChunk); err != nil {
			return err
		}
		return d.visitChunks(middle, end, visitChunk)
	}
	content, err := d.readChunk(start, end)
	if err != nil {
		return err
	}
	return visitChunk(start, content)
}
