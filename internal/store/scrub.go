package store

import (
	"errors"
	"maps"
	"slices"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

const (
	scrubBlockCount = 256
	scrubLeafCount  = 16
	scrubGroupCount = 1024
)

// scrubCursor is guarded by Store.scrubMutex. In each group a pass checks the records, then the trees.
type scrubCursor struct {
	// groups is the rest of the pass; it is empty between passes.
	groups []GroupID
	// archiveIndex selects an archive, or the tail after the last one, or the trees after that.
	archiveIndex int
	// archiveCount is how many archives the replica had at the previous step.
	archiveCount int
	sequence     Sequence
	Cursor
}

// scrubStep collects what one step reads.
type scrubStep struct {
	scrubCursor
	readPlan
	pages []index.PageReference
}

// RunScrubStep reads about 1 MiB of the retained blocks, with the index pages that lead to them,
// and returns the corrupt blocks. A corrupt page gives an error that wraps ErrCorrupt.
func (s *Store) RunScrubStep() (ScrubResult, error) {
	s.scrubMutex.Lock()
	defer s.scrubMutex.Unlock()
	step := scrubStep{scrubCursor: s.scrub, readPlan: readPlan{queueBytes: segment.BackgroundRequestBytes}}
	if err := s.runMaintenance(func() error { return s.planScrubStep(&step) }); err != nil {
		return ScrubResult{}, err
	}
	buffer := pool.AllocateBuffer(len(step.reads) * BlockSizeBytes)
	defer buffer.ReleaseBuffer()
	step.buffer = buffer.Data
	corruptions, err := s.readVerifiedBlocks(&step.readPlan)
	if errors.Is(err, errSegmentReleased) {
		return ScrubResult{}, nil // The next call repeats the step.
	} else if err != nil {
		return ScrubResult{}, err
	}
	s.scrub = step.scrubCursor
	result := ScrubResult{ReadBytes: uint64(len(step.buffer)), Corruptions: corruptions, IsPassComplete: len(step.groups) == 0}
	for _, page := range step.pages {
		result.ReadBytes += uint64(page.Length)
	}
	return result, nil
}

func (s *Store) planScrubStep(step *scrubStep) error {
	if err := s.applyThrough(Position(s.durablePosition.Load())); err != nil {
		return err
	}
	if len(step.groups) == 0 {
		step.scrubCursor = scrubCursor{groups: slices.Sorted(maps.Keys(s.applied.replicas))}
		if err := s.scrubCheckpoint(); err != nil {
			return err
		}
	}
	walk := index.Walk{MaxLeafCount: scrubLeafCount}
	for count := 0; len(step.groups) > 0 && count < scrubGroupCount; count++ {
		if r := s.applied.replicas[step.groups[0]]; r != nil {
			if !step.addEntries(r) {
				break
			}
			if isDone, err := s.addTrees(step, r, &walk); err != nil {
				return err
			} else if !isDone {
				break
			}
		}
		step.scrubCursor = scrubCursor{groups: step.groups[1:]}
	}
	if err := s.readPages(step.pages, func(int, index.Page) error { return nil }); err != nil {
		return err
	}
	return s.resolveSegments(step.reads)
}

// scrubCheckpoint replaces a corrupt or unreadable manifest or superblock slot from the state in memory.
func (s *Store) scrubCheckpoint() error {
	stored, staleOffsets, err := s.readSuperblock()
	if err == nil {
		_, _, err = s.readManifestPages(s.applied.superblock.manifest)
	}
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnreadable) || err == nil && stored != s.applied.superblock {
		return s.writeCheckpoint()
	}
	if err != nil {
		return err
	}
	return s.repairSuperblock(staleOffsets)
}

// addEntries plans the reads of the replica's records, and reports whether it has planned them all.
func (p *scrubStep) addEntries(r *replica) bool {
	if len(r.archives) != p.archiveCount { // archiveIndex may select another archive now.
		p.archiveCount, p.archiveIndex, p.sequence = len(r.archives), 0, 0
	}
	for ; p.archiveIndex <= len(r.archives); p.archiveIndex, p.sequence = p.archiveIndex+1, 0 {
		entries := r.tail
		if p.archiveIndex < len(r.archives) {
			entries = r.archives[p.archiveIndex].entries
		}
		startIndex, _ := searchEntries(entries, p.sequence)
		for _, e := range entries[startIndex:] {
			if p.sequence = e.sequence; len(p.reads) >= scrubBlockCount {
				return false
			}
			if p.archiveIndex == len(r.archives) && containsVolume(r.deletedVolumes, e.volume) {
				continue
			}
			for dataIndex, block := range e.blocks {
				p.addBlock(log.BlockIdentity{Group: r.group, Volume: e.volume, Block: e.getLayout().getBlock(dataIndex), Sequence: e.sequence}, blockSource{BlockReference: block}, len(p.reads))
			}
		}
	}
	return true
}

// addTrees plans the reads of the replica's index, and reports whether it has planned them all.
func (s *Store) addTrees(step *scrubStep, r *replica, walk *index.Walk) (isDone bool, err error) {
	// A page in memory must be verified on disk too.
	walk.VisitPage = func(reference index.PageReference) { step.pages = append(step.pages, reference) }
	walk.VisitLeaf = func(versions []index.Version, bounds index.Range) uint64 {
		if len(step.reads) >= scrubBlockCount {
			return bounds.Start
		}
		for index := range versions {
			version := &versions[index]
			step.addBlock(log.BlockIdentity{Group: r.group, Volume: step.Volume, Block: version.Block, Sequence: version.Sequence}, getVersionSource(version), len(step.reads))
		}
		return bounds.End
	}
	treeIndex, _ := r.searchTrees(step.Volume)
	for _, t := range r.trees[treeIndex:] {
		if t.Volume != step.Volume {
			step.Cursor = Cursor{Volume: t.Volume}
		}
		if walk.MaxLeafCount <= 0 {
			return false, nil
		}
		walk.Blocks = index.MakeRange(step.Block, maxBlockCount)
		err := s.index.WalkTree(t, walk)
		if step.Block = walk.Blocks.Start; err != nil || step.Block < maxBlockCount {
			return false, err
		}
	}
	return true, nil
}
