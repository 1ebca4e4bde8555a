package store

import "github.com/epochvol/epochvol/internal/store/index"

// ComputeChangeDigest is ComputeDigest for only the blocks that were written or zeroed in (after, at].
// It reads only the leaves that hold a version above after, and no data.
func (s *Store) ComputeChangeDigest(group GroupID, after, at Sequence, cursor Cursor) (digest Digest, err error) {
	err = s.readReplica(group, requireState(at), func(view *replicaView, _ *readPlan) error {
		blocks := index.MakeRange(cursor.Block, maxBlockCount)
		changes, end, err := listChanges(view, Range{after, at}, cursor.Volume, blocks)
		digest = Digest{Next: Cursor{cursor.Volume, end}, IsDone: end == maxBlockCount}
		for _, change := range changes {
			digest.Sum += change.HashVersion(cursor.Volume)
			if change.HasData() {
				digest.BlockCount++
			}
		}
		return err
	})
	if err != nil {
		return Digest{}, err
	}
	return digest, nil
}

// listChanges returns the versions above span.Start that are visible at span.End, for the blocks from
// blocks.Start up to the returned end.
func listChanges(view *replicaView, span Range, volume VolumeID, blocks index.Range) (changes []index.Version, end uint64, err error) {
	if containsVolume(view.deletedVolumes, volume) {
		return nil, maxBlockCount, nil
	}
	limit := view.getIndexLimit(span.End)
	walk := index.Walk{Blocks: blocks, MaxLeafCount: stepLeafCount, After: span.Start}
	walk.SkipsUnchanged = true
	walk.VisitLeaf = func(versions []index.Version, bounds index.Range) uint64 {
		for len(versions) > 0 {
			extent := index.GetFirstExtent(versions)
			versions = versions[len(extent):]
			if version := findVisibleVersion(extent, limit); version != nil && version.Sequence > span.Start {
				changes = append(changes, *version)
			}
		}
		return bounds.End
	}
	if err := view.reader.WalkTree(view.applied.findTree(volume), &walk); err != nil {
		return nil, 0, err
	}
	end = walk.Blocks.Start
	var tailVersions []index.Version
	for _, e := range view.tail[:countThrough(view.tail, span.End)] {
		layout := e.getLayout()
		if e.volume != volume || e.sequence <= span.Start || layout.start >= end || layout.end <= blocks.Start {
			continue
		}
		if layout.zeroStart < layout.zeroEnd {
			tailVersions = append(tailVersions, index.MakeZeroRun(layout.zeroStart, layout.zeroEnd, e.sequence))
		}
		for dataIndex := range int(layout.countDataBlocks()) {
			reference := e.getBlockSource(dataIndex).BlockReference
			tailVersions = append(tailVersions, index.MakeVersion(layout.getBlock(dataIndex), e.sequence, reference))
		}
	}
	return index.OverlayVersions(changes, tailVersions, index.MakeRange(blocks.Start, end)), end, nil
}
