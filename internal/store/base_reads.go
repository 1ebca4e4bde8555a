package store

import (
	"cmp"
	"slices"

	"github.com/epochvol/epochvol/internal/store/index"
)

// A reader finds a base in the applied state, under the same lock as the replica's own trees. It
// therefore sees each block of the base in at least one of them.

// listLayers returns the layers that the state of volume at the sequence at falls back to.
func (v *replicaView) listLayers(volume VolumeID, at Sequence) []baseLayer {
	if at < BaseSequence {
		return nil
	}
	return v.applied.listLayers(volume)
}

// mergeBase takes each block that has no version yet from the base.
func (w *blockWindow) mergeBase(view *replicaView, at Sequence) error {
	isMissing := func(source blockSource) bool { return source.sequence == 0 }
	for _, layer := range view.listLayers(w.volume, at) {
		if !slices.ContainsFunc(w.sources, isMissing) {
			break
		}
		lower := blockWindow{volume: w.volume, blocks: w.blocks, sources: make([]blockSource, len(w.sources))}
		if err := lower.mergeIndex(view.reader, layer.tree, layer.sequence); err != nil {
			return err
		}
		for sourceIndex, source := range lower.sources {
			if isMissing(w.sources[sourceIndex]) && !isMissing(source) {
				w.sources[sourceIndex] = blockSource{BlockReference: source.BlockReference, sequence: BaseSequence}
			}
		}
	}
	return nil
}

// listLayerVersions returns the visible versions of layer, with its zeroed runs, from blocks.Start
// up to the returned end. It stops after maxCount versions.
func listLayerVersions(
	reader *index.Reader, layer baseLayer, blocks index.Range, maxCount int,
) (visible []index.Version, end uint64, err error) {
	leafCount := min(maxCount/index.DefaultLeafVersionCount+2, denseStepLeafCount)
	walk := index.Walk{Blocks: blocks, MaxLeafCount: leafCount}
	walk.VisitLeaf = func(versions []index.Version, bounds index.Range) uint64 {
		for len(versions) > 0 {
			extent := index.GetFirstExtent(versions)
			versions = versions[len(extent):]
			if len(visible) == maxCount {
				return extent[0].Block
			}
			if version := findVisibleVersion(extent, layer.sequence); version != nil {
				visible = append(visible, *version)
			}
		}
		return bounds.End
	}
	err = reader.WalkTree(layer.tree, &walk)
	return visible, walk.Blocks.Start, err
}

// removeCoveredVersions keeps the single blocks of lower that are below end and in no version of
// upper. Both lists are sorted.
func removeCoveredVersions(lower, upper []index.Version, end uint64) []index.Version {
	return slices.DeleteFunc(lower, func(version index.Version) bool {
		for len(upper) > 0 && upper[0].GetEnd() <= version.Block {
			upper = upper[1:]
		}
		return version.Block >= end || len(upper) > 0 && upper[0].Block <= version.Block
	})
}

// listBaseVersions returns, sorted, the blocks that have data in layers from blocks.Start up to the
// returned end. It takes at most maxCount from each layer.
func listBaseVersions(
	reader *index.Reader, layers []baseLayer, blocks index.Range, maxCount int,
) (base []index.Version, end uint64, err error) {
	for _, layer := range slices.Backward(layers) {
		var upper []index.Version
		if upper, blocks.End, err = listLayerVersions(reader, layer, blocks, maxCount); err != nil {
			return nil, 0, err
		}
		base = removeCoveredVersions(base, upper, blocks.End)
		for _, version := range upper {
			if version.Sequence = BaseSequence; version.HasData() {
				base = append(base, version)
			}
		}
		slices.SortFunc(base, func(a, b index.Version) int { return cmp.Compare(a.Block, b.Block) })
	}
	return base, blocks.End, nil
}

// listBlocksWithBase is listVisibleBlocks for a volume with layers. It summarizes nothing.
func listBlocksWithBase(view *replicaView, q visibleQuery, layers []baseLayer) ([]visibleBlock, uint64, error) {
	base, end, err := listBaseVersions(view.reader, layers, q.blocks, q.maxCount)
	if err != nil {
		return nil, 0, err
	}
	changes, end, err := listChanges(view, Range{End: q.at}, q.volume, index.MakeRange(q.blocks.Start, end))
	if err != nil {
		return nil, 0, err
	}
	q.blocks.End, q.visitSummary = end, nil
	visible, end, err := listOwnBlocks(view, q)
	if err != nil {
		return nil, 0, err
	}
	for _, version := range removeCoveredVersions(base, changes, end) {
		visible = append(visible, visibleBlock{version.Block, getVersionSource(&version)})
	}
	slices.SortFunc(visible, func(a, b visibleBlock) int { return cmp.Compare(a.block, b.block) })
	if len(visible) > q.maxCount {
		return visible[:q.maxCount], visible[q.maxCount].block, nil
	}
	return visible, end, nil
}

// listScannedVolumes returns the sorted volumes from v.cursor on that can have a version in the
// scan.
func (v *versionScan) listScannedVolumes(r *replica) (volumes []VolumeID) {
	if r == nil || v.sequences.Start >= v.sequences.End {
		return nil
	}
	for _, t := range r.trees {
		volumes = append(volumes, t.Volume)
	}
	for _, layer := range r.baseLayers {
		volumes = append(volumes, layer.tree.Volume)
	}
	slices.Sort(volumes)
	return slices.DeleteFunc(slices.Compact(volumes), func(volume VolumeID) bool { return volume < v.cursor.Volume })
}

// scanWithBase performs walk for a volume with layers. The scan returns what it would after the
// copy of the base: each block of the base, unless the replica has overwritten it and no pin
// retains it.
func (v *versionScan) scanWithBase(view *replicaView, layers []baseLayer, walk *index.Walk) error {
	if v.remainingBytes <= 0 {
		return nil
	}
	base, end, err := listBaseVersions(view.reader, layers, walk.Blocks, v.remainingBytes/BlockSizeBytes+1)
	if err != nil {
		return err
	}
	// addBaseBlocks returns the block at which the scan is full, or limit.
	addBaseBlocks := func(limit uint64) uint64 {
		for ; len(base) > 0 && base[0].Block < limit; base = base[1:] {
			if v.remainingBytes <= 0 {
				return base[0].Block
			}
			v.addVersion(base[0])
		}
		return limit
	}
	firstPin := view.getIndexLimit(BaseSequence)
	own := *walk
	own.Blocks.End = end
	own.VisitLeaf = func(versions []index.Version, bounds index.Range) uint64 {
		for len(versions) > 0 {
			extent := index.GetFirstExtent(versions)
			versions = versions[len(extent):]
			if next := addBaseBlocks(extent[0].Block); v.remainingBytes <= 0 {
				return next
			}
			v.scanLeaf(extent, bounds)
			for ; len(base) > 0 && base[0].Block < extent[0].GetEnd(); base = base[1:] {
				if firstPin < extent[len(extent)-1].Sequence {
					v.addVersion(base[0])
				}
			}
		}
		return bounds.End
	}
	if err := view.reader.WalkTree(view.applied.findTree(v.cursor.Volume), &own); err != nil {
		return err
	}
	walk.Blocks.Start, walk.MaxLeafCount = addBaseBlocks(own.Blocks.Start), own.MaxLeafCount
	return nil
}

// estimateBaseBytes is EstimateScanBytes for the base alone.
func estimateBaseBytes(view *replicaView) (sizeBytes uint64, err error) {
	leafBudget := denseStepLeafCount
	for _, layer := range view.applied.baseLayers {
		blockCount, _, err := estimateBlockCount(view.reader, layer.tree, Range{End: layer.sequence}, &leafBudget)
		if err != nil {
			return 0, err
		}
		sizeBytes += blockCount * BlockSizeBytes
	}
	return sizeBytes, nil
}

// EstimateBaseVolumeBytes approximates the data of each volume in the replica's base by the present
// size of its largest layer. It reads no index page.
func (s *Store) EstimateBaseVolumeBytes(group GroupID) (volumeBytes map[VolumeID]uint64, err error) {
	err = s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, _ *readPlan) error {
		if volumeBytes = map[VolumeID]uint64{}; view.applied == nil {
			return nil
		}
		for _, layer := range view.applied.baseLayers {
			summary, volume := layer.tree.GetSummary(), layer.tree.Volume
			blockCount := summary.DataCount - min(summary.DataCount, summary.ShadowedCount)
			own := view.applied.findTree(volume)
			if own != nil && layer.tree.GetPartialPin() > 0 && s.getReleasedPin(layer).IsTreeDetached {
				blockCount += own.GetSummary().DataCount // The layer has freed those blocks.
			}
			volumeBytes[volume] = max(volumeBytes[volume], blockCount*BlockSizeBytes)
		}
		return nil
	})
	return volumeBytes, err
}
