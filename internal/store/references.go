package store

import (
	"errors"
	"slices"

	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// Garbage collection and repairs change the locations of blocks with the functions of this file,
// which need maintenanceMutex.

// heldReference is one reference to a block that counts as live.
type heldReference struct {
	log.BlockIdentity
	log.BlockReference
	// The reference is either inEntry, in a tail or an archive, or in tree.
	inEntry *log.BlockReference
	tree    *index.Tree
}

type referenceMove struct {
	heldReference
	destination segment.Location
}

// findEntryReferences calls visit with each reference to a version in the applied tail and archives.
func (s *Store) findEntryReferences(identity log.BlockIdentity, visit func(heldReference)) {
	r := s.applied.replicas[identity.Group]
	if r == nil {
		return
	}
	visitEntries := func(entries []*entry) {
		if index, exists := searchEntries(entries, identity.Sequence); exists && entries[index].volume == identity.Volume {
			if dataIndex, hasData := entries[index].getLayout().findDataIndex(identity.Block); hasData {
				reference := &entries[index].blocks[dataIndex]
				visit(heldReference{BlockIdentity: identity, BlockReference: *reference, inEntry: reference})
			}
		}
	}
	if identity.Sequence > r.horizon {
		visitEntries(r.tail)
	}
	for _, archive := range r.archives {
		visitEntries(archive.entries)
	}
}

// findReferences calls visit with the index of each block and each reference to its version, at any
// location, except those of deleted trees. It reads the leaves in parallel.
func (s *Store) findReferences(blocks []log.StoredBlock, visit func(blockIndex int, found heldReference)) error {
	reader, isDone := s.index.NewReader(), make([]bool, len(blocks))
	for slices.Contains(isDone, false) {
		for blockIndex, block := range blocks {
			if isDone[blockIndex] {
				continue
			}
			visitBlock := func(found heldReference) { visit(blockIndex, found) }
			if err := s.findTreeReferences(reader, block.BlockIdentity, visitBlock); err == nil {
				s.findEntryReferences(block.BlockIdentity, visitBlock)
				isDone[blockIndex] = true
			} else if !errors.Is(err, index.ErrPagesMissing) {
				return err
			}
		}
		if err := reader.ReadMissingPages(); err != nil {
			return err
		}
	}
	return nil
}

// findTreeReferences calls visit only if it succeeds.
func (s *Store) findTreeReferences(reader *index.Reader, identity log.BlockIdentity, visit func(heldReference)) (err error) {
	references := make([]heldReference, 0, 2)
	s.iterateTrees(identity.Group, identity.Volume, func(t *index.Tree) {
		walk := makeLiveBlockWalk(func(version *index.Version) {
			if version.MatchesSequence(identity.Sequence) {
				references = append(references, heldReference{BlockIdentity: identity, BlockReference: version.GetReference(), tree: t})
			}
		})
		walk.Blocks = index.MakeRange(identity.Block, identity.Block+1)
		if err == nil {
			err = reader.WalkTree(t, &walk)
		}
	})
	if err != nil {
		return err
	}
	for _, found := range references {
		visit(found)
	}
	return nil
}

// moveReferences reads no leaf. The old locations are free when it returns. It leaves its
// updates to the next limitIndexMemory, so that no merge delays the second stage of collection.
func (s *Store) moveReferences(moves []referenceMove) error {
	for chunk := range slices.Chunk(moves, foldChunkBlockCount) {
		trees := make([]*index.Tree, 0, foldChunkBlockCount)
		for _, move := range chunk {
			if move.tree != nil {
				trees = append(trees, move.tree)
			}
			if move.destination != index.DiscardLocation {
				s.addBlockLiveBytes(log.BlockReference{Location: move.destination, Checksum: move.Checksum}, BlockSizeBytes)
			}
			s.addBlockLiveBytes(move.BlockReference, -BlockSizeBytes)
		}
		if err := s.index.LoadRoots(trees...); err != nil {
			return err
		}
		s.indexMutex.Lock()
		relocations := make([]index.Relocation, 0, foldChunkBlockCount)
		for moveIndex, move := range chunk {
			if move.tree == nil {
				move.inEntry.Location = move.destination
				continue
			}
			source := log.StoredBlock{BlockIdentity: move.BlockIdentity, Location: move.Location}
			relocations = append(relocations, index.Relocation{Source: source, Destination: move.destination})
			if moveIndex+1 == len(chunk) || chunk[moveIndex+1].tree != move.tree {
				s.index.RelocateBlocks(move.tree, relocations)
				relocations = relocations[:0]
			}
		}
		s.indexMutex.Unlock()
	}
	return nil
}
