package quorum

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
)

// A bbolt page starts with id(8) flags(2) count(2) overflow(4), in native byte order.
// Its elements follow, and then their keys and values. A position is relative to its element.
// A bucket's value is rootID(8) sequence(8), followed by an inline page if rootID is 0.
const (
	pageHeaderBytes   = 16
	elementBytes      = 16
	bucketHeaderBytes = 16

	branchPageFlag    = 1
	bucketElementFlag = 1
)

type pageHeader struct {
	ID            uint64
	Flags, Count  uint16
	OverflowCount uint32
}

type branchElement struct {
	Position, KeyBytes uint32
	ChildID            uint64
}

type leafElement struct{ Flags, Position, KeyBytes, ValueBytes uint32 }

// pageChecker finds pages that overlap, exceed the database or have a wrong count.
// bbolt's own check panics in another goroutine.
type pageChecker struct {
	file      io.ReaderAt
	pageBytes int64
	// isUsed has an element for each page of the database.
	isUsed []bool
}

// checkTree marks the pages of the tree at pageID, and of its buckets.
func (c *pageChecker) checkTree(pageID uint64) error {
	offset := int64(pageID) * c.pageBytes
	var header pageHeader
	if err := c.readAt(offset, &header); err != nil {
		return err
	}
	for id := pageID; id <= pageID+uint64(header.OverflowCount); id++ {
		if id >= uint64(len(c.isUsed)) || c.isUsed[id] {
			return fmt.Errorf("%w: page %d is used twice, or is beyond the end", errCorruptDatabase, id)
		}
		c.isUsed[id] = true
	}
	return c.checkElements(offset, header)
}

// checkElements checks the count of the page at offset, and the pages below it.
func (c *pageChecker) checkElements(offset int64, header pageHeader) error {
	offset += pageHeaderBytes
	elementCount := max(1, header.Count) // An empty page is filled with zeros.
	if header.Flags == branchPageFlag {
		elements := make([]branchElement, elementCount)
		err := c.readAt(offset, elements)
		for index := 0; index < len(elements) && err == nil; index++ {
			err = c.checkTree(elements[index].ChildID)
		}
		return cmp.Or(err, header.checkCount(elements[0].Position))
	}
	elements := make([]leafElement, elementCount)
	err := c.readAt(offset, elements)
	for index, element := range elements {
		if element.Flags == bucketElementFlag && err == nil {
			err = c.checkBucket(offset+int64(index)*elementBytes+int64(element.Position)+int64(element.KeyBytes), element.ValueBytes)
		}
	}
	return cmp.Or(err, header.checkCount(elements[0].Position))
}

// checkBucket checks the bucket whose value is at offset.
func (c *pageChecker) checkBucket(offset int64, valueBytes uint32) error {
	var rootID uint64
	if err := c.readAt(offset, &rootID); err != nil {
		return err
	}
	if rootID != 0 {
		return c.checkTree(rootID)
	}
	var header pageHeader
	err := c.readAt(offset+bucketHeaderBytes, &header)
	if isEmpty := header.Count == 0 && valueBytes == bucketHeaderBytes+pageHeaderBytes; err != nil || isEmpty {
		return err
	}
	return c.checkElements(offset+bucketHeaderBytes, header)
}

// checkCount uses that the first key directly follows the last element.
func (h pageHeader) checkCount(firstKeyPosition uint32) error {
	if firstKeyPosition != uint32(h.Count)*elementBytes {
		return fmt.Errorf("%w: page %d counts %d elements, and its first key is at position %d", errCorruptDatabase, h.ID, h.Count, firstKeyPosition)
	}
	return nil
}

func (c *pageChecker) readAt(offset int64, value any) error {
	if err := binary.Read(io.NewSectionReader(c.file, offset, int64(binary.Size(value))), binary.NativeEndian, value); err != nil {
		return fmt.Errorf("read offset %d: %w", offset, err)
	}
	return nil
}
