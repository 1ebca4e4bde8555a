package quorum

import (
	"encoding/binary"
	"fmt"
	"io"
)

// A bbolt page starts with id(8) flags(2) count(2) overflow(4), in native byte order.
// In a branch page, count elements of position(4) keyBytes(4) childID(8) follow.
const branchPageFlag = 1

type pageHeader struct {
	ID            uint64
	Flags, Count  uint16
	OverflowCount uint32
}

type branchElement struct {
	Position, KeyBytes uint32
	ChildID            uint64
}

// pageChecker finds pages that overlap or exceed the database. bbolt's own check panics in another goroutine.
type pageChecker struct {
	file      io.ReaderAt
	pageBytes int64
	// isUsed has an element for each page of the database.
	isUsed []bool
}

// checkTree marks the pages of the tree at pageID, which is 0 for a bucket without pages.
func (c *pageChecker) checkTree(pageID uint64) error {
	if pageID == 0 {
		return nil
	}
	reader := io.NewSectionReader(c.file, int64(pageID)*c.pageBytes, int64(len(c.isUsed))*c.pageBytes)
	var header pageHeader
	if err := binary.Read(reader, binary.NativeEndian, &header); err != nil {
		return fmt.Errorf("read page %d: %w", pageID, err)
	}
	for id := pageID; id <= pageID+uint64(header.OverflowCount); id++ {
		if id >= uint64(len(c.isUsed)) || c.isUsed[id] {
			return fmt.Errorf("%w: page %d is used twice, or is beyond the end", errCorruptDatabase, id)
		}
		c.isUsed[id] = true
	}
	if header.Flags != branchPageFlag {
		return nil
	}
	elements := make([]branchElement, header.Count)
	if err := binary.Read(reader, binary.NativeEndian, elements); err != nil {
		return fmt.Errorf("read the elements of page %d: %w", pageID, err)
	}
	for _, element := range elements {
		if err := c.checkTree(element.ChildID); err != nil {
			return err
		}
	}
	return nil
}
