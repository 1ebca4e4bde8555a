package store

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
)

const (
	maxScanBytes = 32 << 20
	// scanQueueBytes is larger than backgroundRequestBytes, because somebody waits for a scan or a digest.
	scanQueueBytes = 2 << 20
)

// ScanVersions returns the next retained versions with a sequence in r, in the order of volumes
// and blocks, with about maxBytes of data. r.End must not exceed the horizon. The work of a call is
// bounded, so it can return no versions before the scan is done.
// If ListCorruptions finds blocks in the error, the results are returned too, with placeholders.
func (s *Store) ScanVersions(group GroupID, r Range, cursor Cursor, maxBytes int) (versions []Version, next Cursor, isDone bool, err error) {
	return s.runScan(versionScan{group: group, sequences: r, cursor: cursor, remainingBytes: maxBytes})
}

// ScanChunk is ScanVersions, but calls onPlanned with the next cursor before it reads the data,
// unless the scan is done. If a block moves during the read, it calls onPlanned again and may return
// another cursor.
func (s *Store) ScanChunk(
	group GroupID, r Range, cursor Cursor, maxBytes int, onPlanned func(next Cursor),
) ([]Version, Cursor, bool, error) {
	return s.runScan(versionScan{
		group: group, sequences: r, cursor: cursor, remainingBytes: maxBytes, onPlanned: onPlanned,
	})
}

// ScanZeroRuns is ScanVersions without the versions that have data. It reads only the index.
func (s *Store) ScanZeroRuns(group GroupID, r Range, cursor Cursor, maxBytes int) ([]Version, Cursor, bool, error) {
	return s.runScan(versionScan{
		group: group, sequences: r, cursor: cursor, remainingBytes: maxBytes, omitsData: true,
	})
}

func (s *Store) runScan(request versionScan) (versions []Version, next Cursor, isDone bool, err error) {
	group, r, cursor := request.group, request.sequences, request.cursor
	var scan versionScan
	err = s.readReplica(group, viewRequirement{usesIndex: true, foldedThrough: r.End}, func(view *replicaView, plan *readPlan) error {
		if r.End > view.horizon {
			return fmt.Errorf("scan versions: group=%d end=%d exceeds horizon=%d", group, r.End, view.horizon)
		}
		scan = request
		scan.remainingBytes, scan.plan = min(max(request.remainingBytes, 1), maxScanBytes), plan
		plan.queueBytes = scanQueueBytes
		return scan.scanReplica(view)
	})
	if err != nil && ListCorruptions(err) == nil {
		return nil, cursor, false, err
	}
	return scan.versions, scan.cursor, scan.isDone, err
}

type versionScan struct {
	group          GroupID
	sequences      Range
	cursor         Cursor
	remainingBytes int
	omitsData      bool
	// readsOnlyIndex leaves the Data of each version nil.
	readsOnlyIndex bool
	plan           *readPlan
	versions       []Version
	isDone         bool
	onPlanned      func(next Cursor)
}

func (v *versionScan) includesSequence(sequence Sequence) bool {
	return sequence > v.sequences.Start && sequence <= v.sequences.End
}

func (v *versionScan) scanReplica(view *replicaView) error {
	walk := index.Walk{MaxLeafCount: stepLeafCount, After: v.sequences.Start, VisitLeaf: v.scanLeaf}
	walk.SkipsUnchanged = true
	if walk.After == 0 && !v.omitsData {
		walk.MaxLeafCount = denseStepLeafCount
	}
	v.isDone = true
	for _, volume := range v.listScannedVolumes(view.applied) {
		if volume != v.cursor.Volume {
			v.cursor = Cursor{Volume: volume}
		}
		if containsVolume(view.deletedVolumes, volume) || v.cursor.Block >= maxBlockCount {
			continue
		}
		if walk.MaxLeafCount > 0 {
			walk.Blocks = index.MakeRange(v.cursor.Block, maxBlockCount)
			if err := v.scanVolume(view, &walk); err != nil {
				return err
			}
			v.cursor.Block = walk.Blocks.Start
		}
		if v.cursor.Block < maxBlockCount {
			v.isDone = false
			break
		}
	}
	if v.readsOnlyIndex {
		return nil
	}
	if v.onPlanned != nil && !v.isDone {
		v.onPlanned(v.cursor)
	}
	v.plan.allocateBuffer(len(v.plan.reads))
	data := v.plan.buffer
	for index := range v.versions {
		if length := len(v.versions[index].Checksums) * BlockSizeBytes; length > 0 {
			v.versions[index].Data, data = data[:length:length], data[length:]
		}
	}
	return nil
}

func (v *versionScan) scanVolume(view *replicaView, walk *index.Walk) error {
	if layers := view.applied.listLayers(v.cursor.Volume); len(layers) > 0 && v.includesSequence(BaseSequence) && !v.omitsData {
		return v.scanWithBase(view, layers, walk)
	}
	return view.reader.WalkTree(view.applied.findTree(v.cursor.Volume), walk)
}

func (v *versionScan) scanLeaf(versions []index.Version, bounds index.Range) uint64 {
	for len(versions) > 0 {
		extent := index.GetFirstExtent(versions)
		versions = versions[len(extent):]
		if v.remainingBytes <= 0 {
			return extent[0].Block
		}
		for _, version := range extent {
			if v.includesSequence(version.Sequence) && (!v.omitsData || !version.HasData()) {
				v.addVersion(version)
			}
		}
	}
	return bounds.End
}

// addVersion extends the last version if found continues it.
func (v *versionScan) addVersion(found index.Version) {
	var last *Version
	if len(v.versions) > 0 {
		last = &v.versions[len(v.versions)-1]
	}
	if last == nil || last.Volume != v.cursor.Volume || last.Sequence != found.Sequence ||
		last.Block+last.BlockCount != found.Block || (last.Checksums != nil) != found.HasData() {
		v.versions = append(v.versions, Version{Volume: v.cursor.Volume, Block: found.Block, Sequence: found.Sequence})
		last = &v.versions[len(v.versions)-1]
		v.remainingBytes -= mutationOverheadBytes
	}
	last.BlockCount += found.GetEnd() - found.Block
	if found.HasData() {
		last.Checksums = append(last.Checksums, found.GetReference().Checksum)
		if !v.readsOnlyIndex {
			v.plan.addBlock(log.BlockIdentity{Group: v.group, Volume: last.Volume, Block: found.Block, Sequence: found.Sequence}, getVersionSource(&found), len(v.plan.reads))
		}
		v.remainingBytes -= BlockSizeBytes
	}
}

// EstimateScanBytes approximates the data that ScanVersions returns for r. It is exact for small
// indexes. For large ones it counts whole subtrees that have changed since r.Start.
func (s *Store) EstimateScanBytes(group GroupID, r Range) (uint64, error) {
	return s.estimateRangeBytes(group, r, 0)
}

// ZeroRunTransferBytes is about the size of a version without data in a message.
const ZeroRunTransferBytes = 32

// EstimateTransferBytes adds ZeroRunTransferBytes for each zeroed run to EstimateScanBytes.
func (s *Store) EstimateTransferBytes(group GroupID, r Range) (uint64, error) {
	return s.estimateRangeBytes(group, r, ZeroRunTransferBytes)
}

func (s *Store) estimateRangeBytes(group GroupID, r Range, zeroRunBytes uint64) (sizeBytes uint64, err error) {
	err = s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, _ *readPlan) error {
		sizeBytes = 0
		if r.Start >= r.End {
			return nil
		}
		for _, e := range view.tail[countThrough(view.tail, r.Start):countThrough(view.tail, r.End)] {
			sizeBytes += max(e.getLayout().countDataBlocks()*BlockSizeBytes, zeroRunBytes)
		}
		if view.applied == nil {
			return nil
		}
		leafBudget := denseStepLeafCount
		for _, t := range view.applied.trees {
			blockCount, zeroRunCount, err := estimateBlockCount(view.reader, t, r, &leafBudget)
			if err != nil {
				return err
			}
			sizeBytes += blockCount*BlockSizeBytes + zeroRunCount*zeroRunBytes
		}
		if r.Start >= BaseSequence {
			return nil
		}
		baseBytes, err := estimateBaseBytes(view)
		sizeBytes = max(sizeBytes, baseBytes) // The replica's own versions may be copies of the base.
		return err
	})
	return sizeBytes, err
}

// estimateBlockCount counts the versions in at most leafBudget leaves, and adds the summaries of the rest.
func estimateBlockCount(reader *index.Reader, t *index.Tree, r Range, leafBudget *int) (blockCount, zeroRunCount uint64, err error) {
	walk := index.Walk{Blocks: index.MakeRange(0, maxBlockCount), MaxLeafCount: *leafBudget, After: r.Start}
	walk.IncludesSubtree = func(summary index.Summary, _ index.Range) bool {
		isWhole := r.Start == 0 && summary.MaxSequence <= r.End && summary.PendingBlockCount == 0 && !summary.IsStale
		return summary.MaxSequence > r.Start && !isWhole && *leafBudget > 0
	}
	walk.VisitSkipped = func(summary index.Summary) {
		if summary.MaxSequence > r.Start {
			blockCount += summary.DataCount
			// A summary does not count zeroed runs, so this assumes full leaves.
			versionCount := summary.LeafCount*index.DefaultLeafVersionCount + summary.UpdateCount
			zeroRunCount += versionCount - min(versionCount, summary.DataCount)
		}
	}
	walk.VisitLeaf = func(versions []index.Version, bounds index.Range) uint64 {
		for _, version := range versions {
			isIncluded := version.Sequence > r.Start && version.Sequence <= r.End
			blockCount += codec.ConvertToInteger(isIncluded && version.HasData())
			zeroRunCount += codec.ConvertToInteger(isIncluded && !version.HasData())
		}
		return bounds.End
	}
	if err := reader.WalkTree(t, &walk); err != nil {
		return 0, 0, err
	}
	*leafBudget, walk.MaxLeafCount = walk.MaxLeafCount, 1
	walk.IncludesSubtree = func(_ index.Summary, bounds index.Range) bool { return bounds.Start < walk.Blocks.Start }
	err = reader.WalkTree(t, &walk)
	return blockCount, zeroRunCount, err
}
