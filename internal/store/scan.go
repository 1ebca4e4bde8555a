package store

import (
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
)

const (
	// estimateNodeCount bounds the nodes that EstimateScanBytes visits.
	estimateNodeCount = 256
	maxScanBytes      = 32 << 20
	// scanQueueBytes is larger than backgroundRequestBytes, because somebody waits for a scan or a digest.
	scanQueueBytes = 2 << 20
)

// ScanVersions returns the next retained versions with a sequence in r, in the order of volumes
// and blocks, with about maxBytes of data. r.End must not exceed the horizon. The work of a call is
// bounded, so it can return no versions, and even the same cursor, before the scan is done.
// If ListCorruptions finds blocks in the error, the results are returned too, with placeholders.
func (s *Store) ScanVersions(group GroupID, r Range, cursor Cursor, maxBytes int) (versions []Version, next Cursor, isDone bool, err error) {
	return s.runScan(versionScan{group: group, sequences: r, cursor: cursor, remainingBytes: maxBytes})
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
		return s.scanReplica(&scan, view)
	})
	if err == nil && scan.blockedTree != nil {
		err = s.runMaintenance(func() error {
			if len(scan.blockedTree.pendingZeroRuns) == 0 {
				return nil
			}
			return s.insertPendingZeroRun(scan.blockedTree)
		})
	}
	if err != nil && ListCorruptions(err) == nil {
		return nil, cursor, false, err
	}
	return scan.versions, scan.cursor, scan.isDone, err
}

type versionScan struct {
	group          GroupID
	sequences      Range
	pins           []Sequence
	cursor         Cursor
	remainingBytes int
	omitsData      bool
	plan           *readPlan
	versions       []Version
	isDone         bool
	// blockedTree has zeroed runs that must be in its leaves before the scan can continue.
	blockedTree *tree
}

func (v *versionScan) includesSequence(sequence Sequence) bool {
	return sequence > v.sequences.Start && sequence <= v.sequences.End
}

func (s *Store) scanReplica(scan *versionScan, view *replicaView) error {
	var trees []*tree
	if view.applied != nil && scan.sequences.Start < scan.sequences.End {
		index, _ := view.applied.searchTrees(scan.cursor.Volume)
		trees, scan.pins = view.applied.trees[index:], view.applied.retentionPins
	}
	walk := leafWalk{
		maxLeafCount: stepLeafCount, visitLeaf: scan.scanLeaf,
		includesNode: func(n *node, _ blockRange) bool { return n.maxSequence > scan.sequences.Start },
	}
	scan.isDone = true
	for _, t := range trees {
		if t.volume != scan.cursor.Volume {
			scan.cursor = Cursor{Volume: t.volume}
		}
		if containsVolume(view.deletedVolumes, t.volume) || scan.cursor.Block >= maxBlockCount {
			continue
		}
		if slices.ContainsFunc(t.pendingZeroRuns, func(run indexVersion) bool { return scan.includesSequence(run.sequence) }) {
			scan.blockedTree = t
		} else if walk.maxLeafCount > 0 {
			walk.blocks = blockRange{scan.cursor.Block, maxBlockCount}
			if err := s.walkTree(t, &walk); err != nil {
				return err
			}
			scan.cursor.Block = walk.blocks.start
		}
		if scan.cursor.Block < maxBlockCount {
			scan.isDone = false
			break
		}
	}
	scan.plan.allocateBuffer(len(scan.plan.reads))
	data := scan.plan.buffer
	for index := range scan.versions {
		if length := len(scan.versions[index].Checksums) * BlockSizeBytes; length > 0 {
			scan.versions[index].Data, data = data[:length:length], data[length:]
		}
	}
	return nil
}

func (v *versionScan) scanLeaf(versions []indexVersion, bounds blockRange) uint64 {
	for len(versions) > 0 {
		extent := getFirstExtent(versions)
		versions = versions[len(extent):]
		start := max(extent[0].block, bounds.start)
		if v.remainingBytes <= 0 {
			return start
		}
		for index := range extent {
			if v.omitsData && extent[index].hasData() {
				continue
			}
			if v.includesSequence(extent[index].sequence) && isRetained(extent, index, v.pins) {
				v.addVersion(extent[index].clipVersion(start, extent[index].getEnd()))
			}
		}
	}
	return bounds.end
}

// addVersion extends the last version if found continues it.
func (v *versionScan) addVersion(found indexVersion) {
	var last *Version
	if len(v.versions) > 0 {
		last = &v.versions[len(v.versions)-1]
	}
	if last == nil || last.Volume != v.cursor.Volume || last.Sequence != found.sequence ||
		last.Block+last.BlockCount != found.block || (last.Checksums != nil) != found.hasData() {
		v.versions = append(v.versions, Version{Volume: v.cursor.Volume, Block: found.block, Sequence: found.sequence})
		last = &v.versions[len(v.versions)-1]
		v.remainingBytes -= mutationOverheadBytes
	}
	last.BlockCount += found.getEnd() - found.block
	if found.hasData() {
		last.Checksums = append(last.Checksums, found.checksum)
		v.plan.addBlock(log.BlockIdentity{Group: v.group, Volume: last.Volume, Block: found.block, Sequence: found.sequence}, found.getBlockSource(), len(v.plan.reads))
		v.remainingBytes -= BlockSizeBytes
	}
}

// EstimateScanBytes approximates the data that ScanVersions returns for r. It is exact for small
// indexes. For large ones it counts whole subtrees that have changed since r.Start.
func (s *Store) EstimateScanBytes(group GroupID, r Range) (sizeBytes uint64, err error) {
	err = s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, _ *readPlan) error {
		if r.Start >= r.End {
			return nil
		}
		for _, e := range view.tail[countThrough(view.tail, r.Start):countThrough(view.tail, r.End)] {
			sizeBytes += e.getLayout().countDataBlocks() * BlockSizeBytes
		}
		if view.applied == nil {
			return nil
		}
		nodeBudget := estimateNodeCount
		for _, t := range view.applied.trees {
			blockCount, err := s.estimateBlockCount(t.root, r, &nodeBudget)
			if err != nil {
				return err
			}
			sizeBytes += blockCount * BlockSizeBytes
		}
		return nil
	})
	return sizeBytes, err
}

func (s *Store) estimateBlockCount(n *node, r Range, nodeBudget *int) (blockCount uint64, err error) {
	if n.maxSequence <= r.Start {
		return 0, nil
	}
	if *nodeBudget <= 0 || r.Start == 0 && n.maxSequence <= r.End {
		return n.dataCount, nil
	}
	if *nodeBudget--; n.content.Load() == nil {
		*nodeBudget -= estimateNodeCount / 16
	}
	content, err := s.loadNode(n, false)
	if err != nil {
		return 0, err
	}
	for _, version := range content.versions {
		blockCount += codec.ConvertToInteger(version.hasData() && version.sequence > r.Start && version.sequence <= r.End)
	}
	for _, child := range content.children {
		childBlockCount, err := s.estimateBlockCount(child, r, nodeBudget)
		if err != nil {
			return 0, err
		}
		blockCount += childBlockCount
	}
	return blockCount, nil
}
