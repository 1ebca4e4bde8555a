package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// harness is an Index of one tree, with its Storage and its Retention in memory.
type harness struct {
	*Index
	t     testing.TB
	tree  *Tree
	pins  []log.Sequence
	pages map[PageReference]Page
	// blocks has the live blocks.
	blocks                             map[segment.Location]log.StoredBlock
	slotCount, readCount, writtenBytes uint64
}

func newHarness(t testing.TB, leafVersionCount int, memoryBytes uint64) *harness {
	h := &harness{t: t, pages: map[PageReference]Page{}, blocks: map[segment.Location]log.StoredBlock{}}
	h.createIndex(leafVersionCount, memoryBytes)
	h.tree = h.CreateTree(1, 1, h)
	return h
}

func (h *harness) createIndex(leafVersionCount int, memoryBytes uint64) {
	h.Index = NewIndex(Options{Storage: h, Mutex: &sync.RWMutex{}, LeafVersionCount: leafVersionCount})
	h.SetMemoryLimit(memoryBytes)
}

func (h *harness) requireNoError(err error) {
	if err != nil {
		h.t.Helper()
		h.t.Fatal(err)
	}
}

func (h *harness) GetPins() []log.Sequence         { return h.pins }
func (h *harness) GetDroppedThrough() log.Sequence { return 0 }
func (h *harness) FinishSweep()                    {}
func (h *harness) FlushPages() error               { return nil }

// allocateLocation permutes the highest 64 TiB of locations, whose slots need all their bits.
func (h *harness) allocateLocation() segment.Location {
	h.slotCount++
	offset := h.slotCount * 0x9e3779b97f4a7c15 % (1 << 34)
	return segment.Location(convertToAddress((segment.MaxCount+1)<<slotIndexBits - 1 - offset))
}

func (h *harness) ReadPages(references []PageReference, visit func(int, Page) error) error {
	for index, reference := range references {
		page, exists := h.pages[reference]
		if !exists {
			h.t.Fatalf("read of the free page %+v", reference)
		}
		h.readCount++
		h.requireNoError(visit(index, page))
	}
	return nil
}

func (h *harness) WritePage(page Page) (PageReference, error) {
	data := make([]byte, PageHeaderBytes+len(page.Body))
	reference := page.EncodePage(data, h.allocateLocation())
	decoded, isValid := DecodePage(data)
	if !isValid {
		h.t.Fatalf("page %+v is invalid", reference)
	}
	h.pages[reference] = decoded
	h.writtenBytes += uint64(len(data))
	return reference, nil
}

func (h *harness) FreePage(reference PageReference) {
	if _, exists := h.pages[reference]; !exists {
		h.t.Fatalf("page %+v is freed twice", reference)
	}
	delete(h.pages, reference)
}

func (h *harness) FreeBlock(reference log.BlockReference) {
	if _, exists := h.blocks[reference.Location]; !exists && h.blocks != nil {
		h.t.Fatalf("block %+v is freed twice", reference)
	}
	delete(h.blocks, reference.Location)
}

func computeChecksum(block uint64, sequence log.Sequence) uint32 {
	return uint32(HashBlock(0, block, sequence, 0))
}

func (h *harness) writeBlocks(blocks Range, sequence log.Sequence) {
	var references []log.BlockReference
	for block := blocks.Start; block < blocks.End; block++ {
		location := h.allocateLocation()
		references = append(references, log.BlockReference{Location: location, Checksum: computeChecksum(block, sequence)})
		if h.blocks != nil {
			h.blocks[location] = log.StoredBlock{BlockIdentity: log.BlockIdentity{Block: block, Sequence: sequence}, Location: location}
		}
	}
	h.InsertBlocks(h.tree, blocks.Start, sequence, references)
}

func (h *harness) relocateBlock(source log.StoredBlock) {
	delete(h.blocks, source.Location)
	destination := DiscardLocation
	if !h.tree.IsOverwritten(source.Block, source.Sequence) || source.Block%2 == 0 {
		destination = h.allocateLocation()
		h.blocks[destination] = log.StoredBlock{BlockIdentity: source.BlockIdentity, Location: destination}
	}
	blockCount := len(h.blocks)
	if h.RelocateBlocks(h.tree, []Relocation{{source, destination}}); len(h.blocks) != blockCount {
		h.t.Fatalf("the relocation of %+v freed another block", source)
	}
}

func (h *harness) restartIndex() {
	h.requireNoError(h.WriteDirtyNodes())
	d := &codec.Decoder{Data: AppendTree(nil, h.tree)}
	h.createIndex(h.limits.leafVersionCount, uint64(h.limitBytes.Load()))
	h.tree, _ = ReadTree(d)
	h.requireNoError(d.Err)
	h.AddTree(h.tree, h)
}

func (h *harness) finishDueWork() {
	for h.HasDueWork() {
		h.requireNoError(h.RunStep())
	}
	for h.HasExcessUpdates() {
		h.requireNoError(h.MergeExcessUpdates())
	}
}

// checkNodes recomputes the summaries and the sizes of the nodes in memory.
// checkLeaf compares a reference with its page, since a patch changes the reference by differences.
func (h *harness) checkLeaf(leaf leafReference) {
	if !leaf.hasPage() || leaf.isStale() {
		return
	}
	versions, err := leaf.decodeBody(nil, h.pages[leaf.page].Body, allBlocks)
	h.requireNoError(err)
	expected := summarizeLeaf(h.tree.Volume, versions)
	expected.firstBlock, expected.page = leaf.firstBlock, leaf.page
	if expected.maxSequence = max(expected.maxSequence, leaf.maxSequence); leaf != expected {
		h.t.Fatalf("leaf has reference %+v, expected %+v", leaf, expected)
	}
}

func (h *harness) checkNodes() {
	var memoryBytes, dirtyBytes int
	var checkNode func(n *node)
	checkNode = func(n *node) {
		c := n.content.Load()
		if c == nil {
			return
		}
		expected, _ := h.limits.computeSummary(c)
		if expected.Counts != n.summary.Counts || expected.MaxSequence > n.summary.MaxSequence || expected.urgency > n.summary.urgency {
			h.t.Fatalf("node has summary %+v, expected %+v", n.summary, expected)
		}
		if c.getFirstBlock(0) != n.firstBlock || PageHeaderBytes+len(appendNode(nil, c)) > c.getMaxPageBytes() {
			h.t.Fatalf("node at block %d starts at %d, or exceeds its size bound", n.firstBlock, c.getFirstBlock(0))
		}
		memoryBytes += c.getMemoryBytes()
		dirtyBytes += int(codec.ConvertToInteger(n.isDirty())) * c.getMaxPageBytes()
		for _, leaf := range c.leaves {
			h.checkLeaf(leaf)
		}
		for _, child := range c.children {
			checkNode(child)
		}
	}
	checkNode(&h.tree.root)
	if int64(memoryBytes) != h.nodeBytes.Load() || uint64(dirtyBytes) != h.dirtyBytes || h.total != h.tree.root.summary.Counts {
		h.t.Fatalf("nodeBytes=%d dirtyBytes=%d, expected %d and %d, or the total differs", h.nodeBytes.Load(), h.dirtyBytes, memoryBytes, dirtyBytes)
	}
}

const modelBlockCount = 700

// modelWrite is the write of one sequence.
type modelWrite struct {
	Range
	hasData bool
}

// listRetainedSequences returns the versions that the tree must show for each block, newest first.
func listRetainedSequences(writes []modelWrite, pins []log.Sequence) (retained [modelBlockCount][]log.Sequence) {
	for _, at := range slices.Backward(append(slices.Clone(pins), MaxSequence)) {
		var newest [modelBlockCount]log.Sequence
		for index, write := range writes[:min(at, log.Sequence(len(writes)))] {
			for block := write.Start; block < write.End; block++ {
				newest[block] = log.Sequence(index + 1)
			}
		}
		for block, sequence := range newest {
			if sequence != 0 {
				retained[block] = slices.Compact(append(retained[block], sequence))
			}
		}
	}
	return retained
}

// checkVersions returns the number of retained versions with data, and the digest of the newest ones.
func (h *harness) checkVersions(writes []modelWrite) (dataCount int, digest uint64) {
	var actual [modelBlockCount][]log.Sequence
	walk := Walk{Blocks: allBlocks, VisitLeaf: func(versions []Version, bounds Range) uint64 {
		for _, version := range versions {
			if version.Block < bounds.Start || version.GetEnd() > bounds.End || version.GetEnd() == version.Block {
				h.t.Fatalf("version %+v is empty, or exceeds %+v", version, bounds)
			}
			for block := version.Block; block < version.GetEnd(); block++ {
				actual[block] = append(actual[block], version.Sequence)
			}
			if !writes[version.Sequence-1].hasData {
				continue
			}
			stored := h.blocks[version.GetReference().Location]
			if stored.Block != version.Block || stored.Sequence != version.Sequence || version.checksum != computeChecksum(stored.Block, stored.Sequence) {
				h.t.Fatalf("version %+v refers to %+v", version, stored)
			}
			dataCount++
			if len(actual[version.Block]) == 1 {
				digest += HashBlock(1, version.Block, version.Sequence, version.checksum)
			}
		}
		return bounds.End
	}}
	for reader := h.NewReader(); walk.Blocks.Start < modelBlockCount; {
		walk.MaxLeafCount, walk.Blocks.End = 5, walk.Blocks.Start+37 // Walks start and end inside leaves.
		err := reader.WalkTree(h.tree, &walk)
		if errors.Is(err, ErrPagesMissing) {
			err = reader.ReadMissingPages()
		}
		h.requireNoError(err)
	}
	for block, expected := range listRetainedSequences(writes, h.pins) {
		if !slices.Equal(actual[block], expected) {
			h.t.Fatalf("block=%d has the sequences %v, expected %v for pins=%v", block, actual[block], expected, h.pins)
		}
	}
	h.checkNodes()
	return dataCount, digest
}

// changeTree performs one random change, and returns the model after it.
func (h *harness) changeTree(random *rand.Rand, writes []modelWrite) []modelWrite {
	h.requireNoError(h.LoadRoots(h.tree))
	start, sequence := random.Uint64N(modelBlockCount), log.Sequence(len(writes)+1)
	switch choice := random.IntN(200); {
	case choice < 160:
		writes = append(writes, modelWrite{Range{start, min(start+1+random.Uint64N(6), modelBlockCount)}, true})
		h.writeBlocks(writes[sequence-1].Range, sequence)
	case choice < 175:
		end := min(start+1+random.Uint64N(1<<random.IntN(9)), modelBlockCount)
		writes = append(writes, modelWrite{Range{start, end}, false})
		h.InsertZeroRun(h.tree, MakeZeroRun(start, end, sequence))
	case choice < 190 && len(writes) > 0: // A backfill repeats a version.
		if index := random.IntN(len(writes)); writes[index].hasData {
			h.writeBlocks(writes[index].Range, log.Sequence(index+1))
		}
	case choice < 196:
		for _, location := range slices.Sorted(maps.Keys(h.blocks)) {
			if random.IntN(20) == 0 {
				h.relocateBlock(h.blocks[location])
			}
		}
	case choice < 199:
		h.pins = slices.DeleteFunc(h.pins, func(log.Sequence) bool { return random.IntN(3) == 0 })
		h.pins = append(h.pins, sequence-1)
		h.StartSweep(h.tree)
	case len(h.pins) > 0:
		end := h.pins[len(h.pins)-1]
		h.CutTree(h.tree, end)
		writes = writes[:end]
	}
	return writes
}

// relocatePages requires that each selected page is freed.
func (h *harness) relocatePages() {
	var pages []StoredPage
	for reference, page := range h.pages {
		if reference.Checksum%2 == 0 {
			pages = append(pages, StoredPage{page, h.tree, reference.Location})
		}
	}
	slices.SortFunc(pages, func(a, b StoredPage) int { return cmp.Compare(a.Location, b.Location) })
	previous := maps.Clone(h.pages)
	h.requireNoError(h.RelocatePages(pages))
	for reference := range h.pages {
		if _, isOld := previous[reference]; isOld && reference.Checksum%2 == 0 {
			h.t.Fatalf("page %+v is live after its relocation", reference)
		}
	}
}

func TestIndexMatchesModel(t *testing.T) {
	for seed := range uint64(14) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			h := newHarness(t, 4<<(seed%7), 1<<(8+random.IntN(13)))
			var writes []modelWrite
			for range 3000 {
				writes = h.changeTree(random, writes)
				switch choice := random.IntN(200); {
				case choice < 20:
					h.requireNoError(h.RunStep())
				case choice < 40:
					h.requireNoError(h.ShrinkOverfullBuffers())
				case choice < 43:
					h.requireNoError(h.MergeExcessUpdates())
				case choice < 46:
					h.checkVersions(writes)
				case choice < 48:
					h.restartIndex()
				case choice < 50:
					h.relocatePages()
				case choice < 70 && !h.EvictNodes():
					h.requireNoError(h.WriteDirtyNodes())
					if !h.EvictNodes() || h.GetMemoryBytes() > uint64(h.limitBytes.Load()) {
						t.Fatalf("memoryBytes=%d exceeds %d", h.GetMemoryBytes(), h.limitBytes.Load())
					}
				}
			}
			for h.finishDueWork(); h.total.PendingBlockCount > 0; {
				h.requireNoError(h.MergePendingBlocks())
			}
			if dataCount, digest := h.checkVersions(writes); len(h.blocks) != dataCount || h.total.Digest != digest {
				t.Fatalf("blockCount=%d digest=%x, expected %d and %x", len(h.blocks), h.total.Digest, dataCount, digest)
			}
			for h.DeleteTree(h.tree); len(h.deletedTrees) > 0; {
				h.requireNoError(h.FreeDeletedTrees())
			}
			if len(h.blocks)+len(h.pages) > 0 || h.GetMemoryBytes()+h.dirtyBytes > 0 || h.total != (Counts{}) {
				t.Fatalf("blockCount=%d pageCount=%d memoryBytes=%d after the deletion", len(h.blocks), len(h.pages), h.GetMemoryBytes())
			}
		})
	}
}

func FuzzDecodeNode(f *testing.F) {
	h, random := newHarness(f, 4, 1<<20), rand.New(rand.NewPCG(1, 1))
	var writes []modelWrite
	for range 20 {
		writes = h.changeTree(random, writes)
		h.finishDueWork()
	}
	h.restartIndex()
	for _, page := range h.pages {
		f.Add(page.Kind, page.Body)
	}
	f.Add(uint32(2), bytes.Repeat([]byte{1}, legacyChildBytes))
	f.Fuzz(func(t *testing.T, kind uint32, body []byte) {
		value, length := codec.DecodeInteger(body)
		if expectedValue, expectedLength := binary.Uvarint(body); value != expectedValue || length != expectedLength {
			t.Fatalf("value=%d length=%d, expected %d and %d", value, length, expectedValue, expectedLength)
		}
		decoded, err := decodeNode(Page{Kind: kind, Body: body})
		if err != nil || kind < kindNode {
			return
		}
		encoded := appendNode(nil, decoded)
		if again, err := decodeNode(Page{Kind: kind, Body: encoded}); err != nil || !bytes.Equal(appendNode(nil, again), encoded) {
			t.Fatalf("encoding %x changed in a round trip: %v", encoded, err)
		}
	})
}
