package transfer

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A placeholder has the checksum of its block, so neither ranges nor digests reveal it. Each replica
// therefore lists in its metadata the placeholders that it stores and the blocks that it could not
// repair. It reports the nodes that may still have a good copy, and none of those is discarded.

// Beyond maxDamagedExtentCount, the last extent grows to cover each further block.
const maxDamagedExtentCount = 256

type groupDamage struct {
	isListed, isRunning bool
	// blockCount is what the last pass left corrupt.
	blockCount uint64
	// answeredNodes have said of each damaged block that they have no good copy.
	// passNodes is the same for the blocks that the running pass has seen.
	answeredNodes, passNodes []string
	// passVersion is the version of the record at the start of the last pass, or 0.
	passVersion uint64
	passEndTime time.Duration
}

// GetDamage returns nil if the replica has no known corrupt block.
func (g *Group) GetDamage() *wire.Damage {
	extents := g.replica.GetMetadata().GetDamagedExtents()
	if len(extents) == 0 {
		return nil
	}
	awaited := slices.DeleteFunc(g.listOtherNodes(), func(node string) bool { return slices.Contains(g.damage.answeredNodes, node) })
	return &wire.Damage{BlockCount: max(g.damage.blockCount, uint64(len(extents))), AwaitedNodes: awaited}
}

// AwaitsRepairFrom reports whether node may have the last good copy of a block of any replica.
func (m *Manager) AwaitsRepairFrom(node string) bool {
	return slices.ContainsFunc(m.repairs.groups, func(g *Group) bool {
		return slices.Contains(g.GetDamage().GetAwaitedNodes(), node)
	})
}

func (g *Group) listOtherNodes() []string {
	if g.getRecord() == nil {
		return nil
	}
	return slices.DeleteFunc(g.getRecord().ListNodes(), func(node string) bool { return node == g.manager.options.NodeName })
}

// NotePlaceholders precedes the mutation that stores record.
func (g *Group) NotePlaceholders(record *store.Record) {
	if record.HasPlaceholder() {
		g.noteDamage(ListRecordPlaceholders(record), nil)
	}
}

// ListRecordPlaceholders returns the corrupt blocks of record, without their group.
func ListRecordPlaceholders(record *store.Record) []*store.CorruptionError {
	return listPlaceholders(record.AppendVersions(nil))
}

func listPlaceholders(versions []store.Version) (blocks []*store.CorruptionError) {
	for _, version := range versions {
		for index, checksum := range version.Checksums {
			if store.IsPlaceholder(version.Data[index*store.BlockSizeBytes:][:store.BlockSizeBytes], checksum) {
				blocks = append(blocks, &store.CorruptionError{
					Volume: version.Volume, Block: version.Block + uint64(index), Sequence: version.Sequence, Checksum: checksum,
				})
			}
		}
	}
	return blocks
}

// noteDamage adds blocks, of which answeredNodes have no good copy, to the replica's list.
func (g *Group) noteDamage(blocks []*store.CorruptionError, answeredNodes []string) {
	if len(blocks) == 0 || g.getRecord() == nil {
		return
	}
	d, metadata := &g.damage, g.replica.GetMetadata()
	if len(metadata.DamagedExtents) == 0 {
		d.answeredNodes = answeredNodes
	}
	d.answeredNodes, d.passNodes = intersectNodes(d.answeredNodes, answeredNodes), intersectNodes(d.passNodes, answeredNodes)
	isChanged := false
	for _, block := range blocks {
		isChanged = addDamagedBlock(metadata, block) || isChanged
	}
	if isChanged {
		g.replica.SaveMetadata()
	}
	g.ResumeRepairs()
	g.replica.ReportDamage()
}

func intersectNodes(nodes, others []string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return !slices.Contains(others, node) })
}

// addDamagedBlock reports whether the list covers more than before. It replaces even an extent that
// covers block with a new object, since a running pass removes the objects that it has found intact.
func addDamagedBlock(metadata *wire.ReplicaMetadata, block *store.CorruptionError) bool {
	extents := metadata.DamagedExtents
	index := slices.IndexFunc(extents, func(extent *wire.DamagedExtent) bool { return isInOrAfterExtent(block, extent) })
	if index < 0 && len(extents) < maxDamagedExtentCount {
		added := createExtent(getAddress(block), getAddress(block), block.Sequence-1, block.Sequence)
		metadata.DamagedExtents = append(metadata.DamagedExtents, added)
		return true
	}
	if index < 0 {
		index = len(extents) - 1
	}
	previous := extents[index]
	first, last := getExtentBounds(previous)
	addresses := []store.Cursor{first, last, getAddress(block)}
	extents[index] = createExtent(slices.MinFunc(addresses, compareCursors), slices.MaxFunc(addresses, compareCursors),
		min(store.Sequence(previous.After), block.Sequence-1), max(store.Sequence(previous.Through), block.Sequence))
	return !proto.Equal(previous, extents[index])
}

// isInOrAfterExtent reports whether extent covers block, or would with one more block.
func isInOrAfterExtent(block *store.CorruptionError, extent *wire.DamagedExtent) bool {
	first, last := getExtentBounds(extent)
	last.Block++
	return extent.After < uint64(block.Sequence) && uint64(block.Sequence) <= extent.Through &&
		compareCursors(first, getAddress(block)) <= 0 && compareCursors(getAddress(block), last) <= 0
}

func createExtent(first, last store.Cursor, after, through store.Sequence) *wire.DamagedExtent {
	return &wire.DamagedExtent{
		FirstVolume: uint32(first.Volume), FirstBlock: first.Block, LastVolume: uint32(last.Volume), LastBlock: last.Block,
		After: uint64(after), Through: uint64(through),
	}
}

func getExtentBounds(extent *wire.DamagedExtent) (first, last store.Cursor) {
	return store.Cursor{Volume: store.VolumeID(extent.FirstVolume), Block: extent.FirstBlock},
		store.Cursor{Volume: store.VolumeID(extent.LastVolume), Block: extent.LastBlock}
}

func getAddress(block *store.CorruptionError) store.Cursor {
	return store.Cursor{Volume: block.Volume, Block: block.Block}
}

func compareCursors(a, b store.Cursor) int {
	return cmp.Or(cmp.Compare(a.Volume, b.Volume), cmp.Compare(a.Block, b.Block))
}
