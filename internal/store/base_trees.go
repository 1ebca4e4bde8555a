package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
)

// In the applied state, a base is a list of layers, each of which pins a state of one tree. A tree
// that its replica deletes while a layer refers to it is detached: it stays in the index, under its
// former group and volume, until the last such layer is released. The functions of this file that
// change the state need maintenanceMutex, and indexMutex for writing.

// baseLayer is the state of tree at sequence. A block without a version there comes from the next
// layer of the same volume, which exists if the source had a base itself.
type baseLayer struct {
	tree     *index.Tree
	sequence Sequence
}

// baseTrees is part of the applied state.
type baseTrees struct {
	// layerPins has one sequence for each layer that refers to a tree.
	layerPins map[*index.Tree][]Sequence
	// detached has, for each detached tree, a replica that holds only that tree and its pins.
	detached map[volumeKey][]*replica
}

func getVolumeKey(t *index.Tree) volumeKey { return volumeKey{t.Group, t.Volume} }

// updateBaseLayers makes the layers of r follow the mutation m.
func (s *Store) updateBaseLayers(r *replica, m *mutation) {
	switch {
	case m.kind == mutationAttachBase:
		s.attachLayers(r, s.applied.replicas[GroupID(m.argument)], m)
	case !r.hasBase():
		s.releaseLayers(r, func(baseLayer) bool { return true })
	case m.kind == mutationDeleteVolume:
		s.releaseLayers(r, func(layer baseLayer) bool { return layer.tree.Volume == VolumeID(m.argument) })
	}
}

func (s *Store) attachLayers(r, source *replica, m *mutation) {
	for _, volume := range m.details.volumes {
		if containsVolume(r.deletedVolumes, volume) {
			continue
		}
		if t := source.findTree(volume); t != nil {
			r.baseLayers = append(r.baseLayers, baseLayer{t, m.sequence})
		}
		r.baseLayers = append(r.baseLayers, source.listLayers(volume)...)
	}
	for _, layer := range r.baseLayers {
		s.applied.layerPins[layer.tree] = append(s.applied.layerPins[layer.tree], layer.sequence)
		s.updateRetentionPins(s.findHolder(layer.tree))
	}
}

func (s *Store) releaseLayers(r *replica, isReleased func(baseLayer) bool) {
	for _, layer := range r.baseLayers {
		if isReleased(layer) {
			s.releaseLayer(layer)
		}
	}
	r.baseLayers = slices.DeleteFunc(r.baseLayers, isReleased)
}

func (s *Store) releaseLayer(layer baseLayer) {
	trees, t, key := &s.applied.baseTrees, layer.tree, getVolumeKey(layer.tree)
	holder, pinIndex := s.findHolder(t), slices.Index(trees.layerPins[t], layer.sequence)
	if trees.layerPins[t] = slices.Delete(trees.layerPins[t], pinIndex, pinIndex+1); len(trees.layerPins[t]) == 0 {
		delete(trees.layerPins, t)
	}
	if holderIndex := slices.Index(trees.detached[key], holder); holderIndex >= 0 && trees.layerPins[t] == nil {
		s.index.DeleteTree(t)
		if trees.detached[key] = slices.Delete(
			trees.detached[key],
			holderIndex,
			holderIndex+1,
		); len(
			trees.detached[key],
		) == 0 {
			delete(trees.detached, key)
		}
		return
	}
	s.updateRetentionPins(holder)
}

// listLayers returns the layers of volume, the newest first. It accepts a nil replica.
func (r *replica) listLayers(volume VolumeID) []baseLayer {
	if r == nil || len(r.baseLayers) == 0 {
		return nil
	}
	compareVolumes := func(layer baseLayer, volume VolumeID) int { return cmp.Compare(layer.tree.Volume, volume) }
	start, _ := slices.BinarySearchFunc(r.baseLayers, volume, compareVolumes)
	end := start
	for end < len(r.baseLayers) && r.baseLayers[end].tree.Volume == volume {
		end++
	}
	return r.baseLayers[start:end]
}

// findHolder returns the index.Retention of t, which a layer refers to.
func (s *Store) findHolder(t *index.Tree) *replica {
	for _, holder := range s.applied.detached[getVolumeKey(t)] {
		if holder.trees[0] == t {
			return holder
		}
	}
	return s.applied.replicas[t.Group]
}

// detachTree keeps t, which its replica is deleting, for the layers that refer to it.
func (s *Store) detachTree(t *index.Tree) {
	holder := s.addDetachedTree(t)
	holder.retentionPins = s.computeAppliedPins(holder)
	s.index.SetRetention(t, holder)
	s.index.StartSweep(t)
}

func (s *Store) addDetachedTree(t *index.Tree) *replica {
	holder, key := newReplica(t.Group), getVolumeKey(t)
	holder.trees = []*index.Tree{t}
	s.applied.detached[key] = append(s.applied.detached[key], holder)
	return holder
}

// listDetachedHolders returns the replicas of the detached trees in a fixed order.
func (s *Store) listDetachedHolders() (holders []*replica) {
	compareKeys := func(a, b volumeKey) int {
		return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.volume, b.volume))
	}
	for _, key := range slices.SortedFunc(maps.Keys(s.applied.detached), compareKeys) {
		holders = append(holders, s.applied.detached[key]...)
	}
	return holders
}

// iterateTrees yields each tree that can refer to a block or a page of the volume, except deleted
// ones.
func (s *Store) iterateTrees(group GroupID, volume VolumeID, yield func(*index.Tree)) {
	if t := s.applied.replicas[group].findTree(volume); t != nil {
		yield(t)
	}
	for _, holder := range s.applied.detached[volumeKey{group, volume}] {
		yield(holder.trees[0])
	}
}

// computeAppliedPins adds the pins of layers to computeRetentionPins. It also defers the sweep of a
// dropped prefix while a layer refers to one of the replica's trees.
func (s *Store) computeAppliedPins(r *replica) []Sequence {
	pins, hadLayerPins := r.computeRetentionPins(), r.hasLayerPins
	ownCount := len(pins)
	for _, t := range r.trees {
		pins = append(pins, s.applied.layerPins[t]...)
	}
	r.hasLayerPins = len(pins) > ownCount
	if hadLayerPins && !r.hasLayerPins && r.droppedThrough > 0 {
		r.needsDropSweep = true
	}
	slices.Sort(pins)
	return slices.Compact(pins)
}

// appendManifestBases appends nothing if no replica has a base. Otherwise it encodes the list of
// the detached trees, and for each replica its sources and its layers, each with the length first.
// A source is its group and sequence. A layer is its group, volume and sequence, and then 0, or 1
// plus the index of its tree in the list.
func appendManifestBases(buffer []byte, replicas []*replica, detachedTrees []*index.Tree) []byte {
	if !slices.ContainsFunc(replicas, (*replica).hasBase) {
		return buffer
	}
	buffer = appendTreeList(buffer, detachedTrees)
	for _, r := range replicas {
		buffer = codec.AppendIntegers(buffer, uint64(len(r.baseSources)))
		for _, source := range r.baseSources {
			buffer = codec.AppendIntegers(buffer, uint64(source.group), uint64(source.sequence))
		}
		buffer = codec.AppendIntegers(buffer, uint64(len(r.baseLayers)))
		for _, layer := range r.baseLayers {
			t, treeNumber := layer.tree, uint64(slices.Index(detachedTrees, layer.tree)+1)
			buffer = codec.AppendIntegers(buffer, uint64(t.Group), uint64(t.Volume), uint64(layer.sequence), treeNumber)
		}
	}
	return buffer
}

func (m *manifest) readBases(d *codec.Decoder) {
	if len(d.Data) == 0 {
		return
	}
	m.detachedTrees = m.readTreeList(d)
	replicas := map[GroupID]*replica{}
	for _, r := range m.replicas {
		replicas[r.group] = r
	}
	for _, r := range m.replicas {
		for range d.ReadCount(2) {
			r.baseSources = append(r.baseSources, baseSource{GroupID(d.ReadInteger()), Sequence(d.ReadInteger())})
		}
		for range d.ReadCount(4) {
			t := replicas[GroupID(d.ReadInteger())].findTree(VolumeID(d.ReadInteger()))
			sequence, treeNumber := Sequence(d.ReadInteger()), d.ReadInteger()
			if treeNumber > 0 && treeNumber <= uint64(len(m.detachedTrees)) {
				t = m.detachedTrees[treeNumber-1]
			}
			d.RequireCondition(t != nil && treeNumber <= uint64(len(m.detachedTrees)), "base layer")
			r.baseLayers = append(r.baseLayers, baseLayer{t, sequence})
		}
	}
}

// restoreBaseTrees precedes the restoration of the replicas of m.
func (s *Store) restoreBaseTrees(m *manifest) {
	for _, r := range m.replicas {
		for _, layer := range r.baseLayers {
			s.applied.layerPins[layer.tree] = append(s.applied.layerPins[layer.tree], layer.sequence)
		}
	}
	for _, t := range m.detachedTrees {
		holder := s.addDetachedTree(t)
		holder.retentionPins = s.computeAppliedPins(holder)
		s.index.AddTree(t, holder)
	}
}
