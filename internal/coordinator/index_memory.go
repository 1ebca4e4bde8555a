package coordinator

import (
	"fmt"

	"github.com/dustin/go-humanize"
)

const (
	// storedBytesPerIndexByte is the design's budget: 1 byte of memory for each stored block.
	storedBytesPerIndexByte = 4096
	// indexMemoryWarningFactor is how many times below that budget a node gets a warning.
	indexMemoryWarningFactor = 2
)

// listIndexMemoryWarnings returns nothing for a node that reports no limit.
func (n *node) listIndexMemoryWarnings() []string {
	limitBytes := n.status.GetIndexMemoryLimitBytes()
	storedBytes := n.status.GetLiveBytes() + n.status.GetMirrorCopyBytes()
	expectedBytes := storedBytes / storedBytesPerIndexByte
	if limitBytes == 0 || limitBytes >= expectedBytes/indexMemoryWarningFactor {
		return nil
	}
	return []string{fmt.Sprintf("node %s has %s of index memory for %s of data, which slows its "+
		"writes: raise its index_memory to at least %s, and restart it", n.record.Name,
		humanize.IBytes(limitBytes), humanize.IBytes(storedBytes), humanize.IBytes(expectedBytes))}
}
