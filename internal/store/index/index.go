// Package index maps the blocks of each volume to their versions in the log. It needs less than one
// byte of memory for each block. ../doc.go describes the design.
//
// A volume has one buffered tree (B-epsilon tree), which is copy-on-write on disk. Leaves are
// immutable encoded pages. Inner nodes are loaded on first use, and stay in memory if they fit. Each
// inner node has a buffer of updates that have not reached the leaves, and is written with it. An
// update enters the root's buffer without any lookup, and moves down with its neighbours.
//
// The package has one writer at a time, and concurrent readers, which use only Reader. A reader
// holds Options.Mutex for reading. The writer locks it for changes, and never during I/O.
package index

import (
	"sync"
	"sync/atomic"

	"github.com/epochvol/epochvol/internal/store/log"
)

// DefaultLeafVersionCount gives a leaf of about 3 KiB.
const DefaultLeafVersionCount = 256

// Storage stores the pages, and accounts for the blocks that the index discards.
type Storage interface {
	// ReadPages reads in parallel, and calls visit in order. page.Body is valid during that call.
	ReadPages(references []PageReference, visit func(index int, page Page) error) error
	// WritePage buffers a page, which is readable after FlushPages.
	WritePage(page Page) (PageReference, error)
	FlushPages() error
	FreePage(reference PageReference)
	FreeBlock(reference log.BlockReference)
}

// Options configures NewIndex.
type Options struct {
	Storage Storage
	// Mutex is the writer's side of the lock that readers share.
	Mutex sync.Locker
	// LeafVersionCount is the size of a full leaf, from 4 to DefaultLeafVersionCount.
	LeafVersionCount int
}

// sizeLimits follow from Options.LeafVersionCount. The comments give the default values.
type sizeLimits struct {
	// A leaf has leafVersionCount (256) versions, in sections of sectionVersionCount (16).
	leafVersionCount, sectionVersionCount int
	// leafCount (64) is the fanout of level 1, and childCount (16) that of the higher levels. A small
	// fanout moves many updates for each node that a checkpoint must write.
	leafCount, childCount int
	// pushCount (512) updates make a buffer above level 1 due, and mergeCount (1,024) one at level 1.
	pushCount, mergeCount uint64
	// overfullCount (1,536) updates still fit in a page.
	overfullCount uint64
}

// Index holds the trees of one store.
type Index struct {
	storage Storage
	mutex   sync.Locker
	limits  sizeLimits

	// nodeBytes is the memory of the inner nodes and their buffers.
	nodeBytes, limitBytes atomic.Int64
	leafCache             leafCache

	// The following fields belong to the writer.

	// trees includes deletedTrees.
	trees, deletedTrees     []*Tree
	dueTrees, overfullTrees []*Tree
	// total adds the counts of all roots.
	total      Counts
	dirtyBytes uint64
	// The merge cursor and the eviction cursor pass over all trees in a cycle.
	mergeTreeIndex, evictionTreeIndex int
	mergeBlock                        uint64

	editor  editor
	scratch mergeScratch
}

// NewIndex returns an index without trees. The caller must call SetMemoryLimit.
func NewIndex(options Options) *Index {
	count := options.LeafVersionCount
	return &Index{storage: options.Storage, mutex: options.Mutex, limits: sizeLimits{
		leafVersionCount: count, sectionVersionCount: max(count/16, 2),
		leafCount: max(count/4, 4), childCount: max(count/16, 4),
		pushCount: uint64(2 * count), mergeCount: uint64(4 * count), overfullCount: uint64(6 * count),
	}}
}

// GetCounts returns the sums over all trees.
func (x *Index) GetCounts() Counts { return x.total }

// GetDirtyBytes returns an upper bound of what WriteDirtyNodes writes.
func (x *Index) GetDirtyBytes() uint64 { return x.dirtyBytes }
