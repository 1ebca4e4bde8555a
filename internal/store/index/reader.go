package index

import (
	"errors"
	"slices"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store/log"
)

// ErrPagesMissing means that a walk did nothing, because it needs the pages of Reader.ListMissingPages.
var ErrPagesMissing = errors.New("index pages are not in memory")

// Walk visits, in block order, the leaves that overlap Blocks, with their buffered changes applied.
type Walk struct {
	// Blocks.Start advances with the walk, and reaches Blocks.End when it is complete.
	Blocks Range
	// MaxLeafCount decreases with each visited leaf, and ends the walk at 0.
	MaxLeafCount int
	// After permits the walk to omit the versions at or below it, and so to leave their leaves unread.
	After log.Sequence
	// NewestThrough, unless it is 0, permits the walk to omit all but each block's newest version at or
	// below it, and so to leave a leaf unread if the buffers have those.
	NewestThrough log.Sequence
	// SkipsUnchanged skips the subtrees and the leaves without a version above After.
	SkipsUnchanged bool
	// IncludesSubtree, unless it is nil, skips the subtrees and the leaves for which it returns false.
	// The summary includes all buffered changes in bounds. It must have no side effect.
	IncludesSubtree func(summary Summary, bounds Range) bool
	// VisitSkipped, unless it is nil, gets the summary of each skipped subtree or leaf.
	VisitSkipped func(summary Summary)
	// VisitPage, unless it is nil, gets each page of a visited node or leaf that starts in Blocks.
	VisitPage func(reference PageReference)
	// VisitLeaf gets the retained versions, clipped to bounds. They are valid during the call.
	// It returns bounds.End to continue, or the block at which a later walk should resume.
	VisitLeaf func(versions []Version, bounds Range) uint64
	// IncludesGarbage appends to those versions, out of order, the ones that still count as live
	// although the next merge will free them.
	IncludesGarbage bool
}

// Reader walks trees without waiting for the disk under the mutex. After ErrPagesMissing its user
// releases the mutex, supplies the pages, and starts again. A page is valid for as long as a tree
// has its reference, so the pages of earlier attempts need no validation.
type Reader struct {
	pool.Counter
	index *Index
	// IsBlocking makes WalkTree read the missing pages itself.
	IsBlocking bool
	// pages has a nil value for each element of missing.
	pages   map[PageReference]*Page
	missing []PageReference

	paths              []path
	steps              []walkStep
	remainingLeafCount int
	isPlanComplete     bool

	editor   editor
	changes  buffer
	versions []Version
}

// walkStep is a skipped subtree if skipped is not nil, a leaf if parent is not nil, or else an inner node.
type walkStep struct {
	bounds  Range
	skipped *Summary
	page    PageReference
	parent  *path
	leaf    *leafReference
	body    []byte
}

// NewReader returns a reader for one request. It keeps the pages that it has read.
func (x *Index) NewReader() *Reader {
	r := readers.AllocateObject()
	r.index = x
	return r
}

// A free Reader keeps the storage for a full leaf, and for the pages of a client's read.
const (
	maxIdleReaderItemCount = 2 * DefaultLeafVersionCount
	maxIdleReaderPageCount = 8
)

var readers = pool.Pool[Reader, *Reader]{MaxIdleCount: 512}

// ReleaseReader recycles r, with the pages and versions that it has passed to walks.
func (r *Reader) ReleaseReader() { readers.ReleaseObject(r) }

// ResetObject implements pool.Object.
func (r *Reader) ResetObject() {
	if len(r.pages) > maxIdleReaderPageCount {
		r.pages = nil
	}
	clear(r.pages)
	*r = Reader{
		pages:    r.pages,
		paths:    pool.ResetSlice(r.paths[:cap(r.paths)], maxIdleReaderPageCount),
		steps:    pool.ResetSlice(r.steps[:cap(r.steps)], maxIdleReaderPageCount),
		versions: pool.ResetSlice(r.versions[:0], maxIdleReaderItemCount),
		changes:  buffer{updates: pool.ResetSlice(r.changes.updates[:0], maxIdleReaderItemCount)},
		editor: editor{
			discarded: pool.ResetSlice(r.editor.discarded[:0], maxIdleReaderItemCount),
			output:    pool.ResetSlice(r.editor.output[:0], maxIdleReaderItemCount),
			extent:    pool.ResetSlice(r.editor.extent[:0], maxIdleReaderItemCount),
		},
	}
}

// WalkTree is Reader.WalkTree for the writer, which needs no mutex and can wait for the disk.
func (x *Index) WalkTree(t *Tree, w *Walk) error {
	r := x.NewReader()
	defer r.ReleaseReader()
	r.IsBlocking = true
	return r.WalkTree(t, w)
}

// ListMissingPages returns the pages that the walks since the last call have missed.
func (r *Reader) ListMissingPages() []PageReference {
	missing := r.missing
	r.missing = nil
	for _, reference := range missing {
		delete(r.pages, reference)
	}
	return missing
}

// AddPage supplies a copy of a page whose checksum matches reference.
func (r *Reader) AddPage(reference PageReference, page Page) {
	page.Body = slices.Clone(page.Body)
	r.pages[reference] = &page
	switch x := r.index; {
	case page.Kind != kindLeaf:
	case r.IsBlocking:
		x.cacheLeafIfFree(reference, page.Body)
	default:
		x.leafCache.addLeaf(reference, page.Body, x.getLeafCacheLimit())
	}
}

// ReadMissingPages supplies the missing pages from the storage. Without the mutex it can fail
// because a page has been freed.
func (r *Reader) ReadMissingPages() error {
	missing := r.ListMissingPages()
	return r.index.storage.ReadPages(missing, func(index int, page Page) error {
		r.AddPage(missing[index], page)
		return nil
	})
}

// findPage returns nil, and records the page as missing, unless it has been supplied.
func (r *Reader) findPage(reference PageReference) *Page {
	page, isListed := r.pages[reference]
	if !isListed {
		if r.pages == nil {
			r.pages = map[PageReference]*Page{}
		}
		r.pages[reference] = nil
		r.missing = append(r.missing, reference)
	}
	r.isPlanComplete = r.isPlanComplete && page != nil
	return page
}

// WalkTree performs w. t is nil for a volume without versions.
func (r *Reader) WalkTree(t *Tree, w *Walk) error {
	if t == nil || w.Blocks.Start >= w.Blocks.End || w.SkipsUnchanged && t.root.summary.MaxSequence <= w.After {
		w.Blocks.Start = w.Blocks.End
		return nil
	}
	for {
		r.steps, r.remainingLeafCount, r.isPlanComplete = r.steps[:0], w.MaxLeafCount, true
		if w.IncludesSubtree == nil || !r.planSkip(w, t.root.summary, allBlocks) {
			r.paths = r.paths[:0]
			if err := r.planNode(w, r.allocatePath(nil, &t.root, allBlocks)); err != nil {
				return err
			}
		}
		if r.isPlanComplete {
			return r.performSteps(t, w)
		}
		if !r.IsBlocking {
			return ErrPagesMissing
		}
		if err := r.ReadMissingPages(); err != nil {
			return err
		}
	}
}

// allocatePath returns a path that is valid until the next plan, even if r.paths gets a new array.
func (r *Reader) allocatePath(parent *path, n *node, bounds Range) *path {
	r.paths = append(r.paths, path{parent: parent, node: n, bounds: bounds})
	return &r.paths[len(r.paths)-1]
}

// planSkip reports whether w skips a subtree.
func (r *Reader) planSkip(w *Walk, summary Summary, bounds Range) bool {
	if w.IncludesSubtree(summary, bounds) {
		return false
	}
	r.steps = append(r.steps, walkStep{bounds: bounds, skipped: new(summary)})
	return true
}

var emptyLeaf = &leafReference{}

// unchangedSummary marks the steps of planUnchanged.
var unchangedSummary = &Summary{}

// planUnchanged joins adjacent unchanged subtrees in one step.
func (r *Reader) planUnchanged(bounds Range) {
	if last := len(r.steps) - 1; last >= 0 && r.steps[last].skipped == unchangedSummary {
		r.steps[last].bounds.End = bounds.End
		return
	}
	r.steps = append(r.steps, walkStep{bounds: bounds, skipped: unchangedSummary})
}

// resolveContent sets p.content, unless the node's page is missing. The node keeps the content if
// the memory permits it, and if its parent is in memory.
func (r *Reader) resolveContent(p *path) (err error) {
	if p.content = p.node.getContent(); p.content != nil {
		return nil
	}
	page := r.findPage(p.node.page)
	if page == nil {
		return nil
	}
	if p.content, err = p.node.decodeContent(*page); err != nil {
		return err
	}
	isReachable := p.parent == nil || p.parent.node.content.Load() == p.parent.content
	if isReachable && int64(p.content.getMemoryBytes()) <= r.index.getLeafCacheLimit() {
		r.index.attachContent(p.node, p.content)
		p.content = p.node.getContent()
	}
	return nil
}

// planNode adds the steps for a subtree. It continues after a missing page, to find more of them.
func (r *Reader) planNode(w *Walk, p *path) error {
	if err := r.resolveContent(p); err != nil || p.content == nil {
		r.remainingLeafCount -= r.index.limits.leafCount / 2
		return err
	}
	if w.VisitPage != nil {
		r.steps = append(r.steps, walkStep{bounds: p.bounds, page: p.node.page})
	}
	c := p.content
	var isChanged []bool
	if w.SkipsUnchanged {
		isChanged = p.findChangedChildren(w.After)
	}
	for index := c.findChildIndex(w.Blocks.Start); index < c.countChildren(); index++ {
		switch bounds := p.getChildRange(index); {
		case bounds.Start >= w.Blocks.End || r.remainingLeafCount <= 0:
			return nil
		case w.SkipsUnchanged && !isChanged[index]:
			r.planUnchanged(bounds)
		case w.IncludesSubtree != nil && r.planSkip(w, p.summarizeChild(index), bounds):
		case c.level == 1:
			r.planLeaf(w, walkStep{bounds: bounds, parent: p}, &c.leaves[index])
		case w.SkipsUnchanged && c.children[index].summary.MaxSequence <= w.After:
			// All changes of the subtree are in the buffers above it, so it counts as one empty leaf.
			r.planLeaf(w, walkStep{bounds: bounds, parent: p}, emptyLeaf)
		default:
			if err := r.planNode(w, r.allocatePath(p, c.children[index], bounds)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Reader) planLeaf(w *Walk, step walkStep, leaf *leafReference) {
	r.remainingLeafCount--
	step.leaf = leaf
	if leaf.hasPage() && leaf.maxSequence > w.After &&
		!step.parent.hasBufferedWrites(step.bounds.intersectRange(w.Blocks), sequenceRange{leaf.maxSequence, w.NewestThrough}) {
		step.page, step.body = leaf.page, r.findLeaf(leaf.page)
	}
	r.steps = append(r.steps, step)
}

func (r *Reader) findLeaf(reference PageReference) []byte {
	if body := r.index.leafCache.findLeaf(reference); body != nil {
		return body
	}
	if page := r.findPage(reference); page != nil {
		return page.Body
	}
	return nil
}

func (r *Reader) performSteps(t *Tree, w *Walk) error {
	for _, step := range r.steps {
		if w.VisitPage != nil && step.page.Location != 0 && step.bounds.Start >= w.Blocks.Start {
			w.VisitPage(step.page)
		}
		bounds := step.bounds.intersectRange(w.Blocks)
		switch {
		case step.skipped != nil:
			if w.VisitSkipped != nil {
				w.VisitSkipped(*step.skipped)
			}
			w.Blocks.Start = bounds.End
		case step.parent != nil:
			if err := r.visitLeaf(t, w, step, bounds); err != nil || w.Blocks.Start < bounds.End {
				w.MaxLeafCount = 0
				return err
			}
		}
	}
	return nil
}

func (r *Reader) visitLeaf(t *Tree, w *Walk, step walkStep, bounds Range) (err error) {
	if r.versions, err = step.leaf.decodeBody(r.versions, step.body, bounds); err != nil {
		return err
	}
	r.editor.resetEditor(t.getPins())
	step.parent.gatherChanges(&r.changes, bounds, &r.editor)
	r.versions = r.editor.applyBuffer(r.versions, &r.changes, bounds)
	r.versions = r.editor.pruneVersions(r.versions, allSequences)
	if w.IncludesGarbage {
		r.versions = append(r.versions, r.editor.discarded...)
	}
	w.Blocks.Start = w.VisitLeaf(r.versions, bounds)
	w.MaxLeafCount--
	return nil
}
