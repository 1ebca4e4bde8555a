package store

import (
	"fmt"
	"slices"
)

// A replica's base is a pinned state of another replica, its source. The replica behaves as if one
// record at BaseSequence had written that state: every read, scan and digest falls back to the base
// for a block without a version of its own. The caller copies the base with ScanVersions and
// InsertVersions, and then calls ReleaseBase.
//
// Until then the store keeps the source's state through every mutation of the source
// (base_trees.go). base_reads.go has the fallback.

// BaseSequence is the sequence of each block of a base.
const BaseSequence Sequence = 1

// maxSourceStateCount bounds the states of one replica that bases retain, as maxPinCount does its
// pins. Each can add a version of a block, and all those versions must fit in one page.
const maxSourceStateCount = 1024

// baseSource is a state on which a base depends.
type baseSource struct {
	group    GroupID
	sequence Sequence
}

// AttachBase gives group the range (0, BaseSequence], which holds volumes as source had them at
// sequence. The replica must lack that range. sequence must be a pin of source, in its first range
// and at or below its horizon. Otherwise, or if bases retain maxSourceStateCount other states of
// source, AttachBase changes nothing and returns ErrNotRetained.
func (s *Store) AttachBase(group, source GroupID, sequence Sequence, volumes []VolumeID) error {
	m := mutation{
		kind: mutationAttachBase, group: group, sequence: sequence, argument: uint64(source),
		details: &mutationDetails{volumes: slices.Compact(slices.Sorted(slices.Values(volumes)))},
	}
	s.mutex.Lock()
	err := checkBaseSource(s.replicas[source], &m)
	if err == nil {
		err = s.addSourceState(s.replicas[source], sequence)
	}
	s.mutex.Unlock()
	if err == nil {
		s.addMutation(m)
	}
	return err
}

// addSourceState adds sequence to source.sourceStates, unless that would exceed maxSourceStateCount.
// The caller holds Store.mutex.
func (s *Store) addSourceState(source *replica, sequence Sequence) error {
	if slices.Contains(source.sourceStates, sequence) {
		return nil
	}
	if len(source.sourceStates) == 0 || len(source.sourceStates) >= maxSourceStateCount {
		source.sourceStates = s.listSourceStates(source.group)
	}
	if slices.Contains(source.sourceStates, sequence) {
		return nil
	}
	if count := len(source.sourceStates); count >= maxSourceStateCount {
		return fmt.Errorf("attach base: bases retain stateCount=%d states of source=%d: %w", count, source.group, ErrNotRetained)
	}
	source.sourceStates = append(source.sourceStates, sequence)
	return nil
}

// ReleaseBase ends the fallback to the base. The replica must have each version that a scan of
// (0, BaseSequence] has returned. DropPrefix and a cut to 0 release the base too.
func (s *Store) ReleaseBase(group GroupID) {
	s.addMutation(mutation{kind: mutationReleaseBase, group: group})
}

// HasBase reports whether the replica still depends on its base.
func (s *Store) HasBase(group GroupID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.replicas[group].hasBase()
}

// IsBaseSource reports whether another replica's base is a state of group. Its cost is proportional
// to the number of replicas.
func (s *Store) IsBaseSource(group GroupID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findLastSourceSequence(group) > 0
}

// ListBasePins returns, for each group that has a base or is a state of one, the highest sequence whose
// versions an overwrite does not free. Its cost is proportional to the number of replicas.
func (s *Store) ListBasePins() map[GroupID]Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pins := map[GroupID]Sequence{}
	for group, r := range s.replicas {
		for _, source := range r.baseSources {
			pins[group], pins[source.group] = max(pins[group], BaseSequence), max(pins[source.group], source.sequence)
		}
	}
	return pins
}

// getLastBasePin returns the highest sequence whose versions an overwrite in group does not free,
// because they are in its base or another replica's base needs them. It is 0 if there is none.
func (s *Store) getLastBasePin(group GroupID) (last Sequence) {
	if s.HasBase(group) {
		last = BaseSequence
	}
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	if r := s.applied.replicas[group]; r != nil && r.hasLayerPins {
		for _, t := range r.trees {
			for _, pin := range s.applied.layerPins[t] {
				last = max(last, pin)
			}
		}
	}
	return last
}

// CountBaseBytes returns the data that a scan of the base has yet to return from cursor. It omits
// the blocks that the replica has overwritten and no pin retains. It reads the base's whole index.
func (s *Store) CountBaseBytes(group GroupID, cursor Cursor) (sizeBytes uint64, err error) {
	var volumes []VolumeID
	var at Sequence
	err = s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, _ *readPlan) error {
		scan := versionScan{sequences: Range{End: BaseSequence}, cursor: cursor}
		volumes, at = scan.listScannedVolumes(view.applied), view.getIndexLimit(BaseSequence)
		return nil
	})
	for index := 0; index < len(volumes) && err == nil; index++ {
		blocks := BlockRange{End: maxBlockCount}
		if volumes[index] == cursor.Volume {
			blocks.Start = cursor.Block
		}
		err = s.visitVisibleBlocks(group, volumes[index], blocks, at, func(found visibleBlock) bool {
			if found.sequence == BaseSequence {
				sizeBytes += BlockSizeBytes
			}
			return true
		})
	}
	return sizeBytes, err
}

// hasBase accepts a nil replica.
func (r *replica) hasBase() bool { return r != nil && r.baseSources != nil }

// checkBaseSource returns an error unless source, which may be nil, holds the state that m
// attaches.
func checkBaseSource(source *replica, m *mutation) error {
	isHeld := source != nil && source.group != m.group && slices.Contains(source.pins, m.sequence) &&
		m.sequence > 0 && m.sequence <= min(source.horizon, source.ranges[0].End) && source.unpinnedThrough == 0
	isDeleted := func(volume VolumeID) bool { return containsVolume(source.deletedVolumes, volume) }
	if !isHeld || slices.ContainsFunc(m.details.volumes, isDeleted) {
		return fmt.Errorf("attach base: group=%d source=%d sequence=%d volumes=%v: %w",
			m.group, m.argument, m.sequence, m.details.volumes, ErrNotRetained)
	}
	return nil
}

// applyBaseMutation follows the rest of applyMutation. replicas is the state that contains r.
func (r *replica) applyBaseMutation(m *mutation, replicas map[GroupID]*replica) {
	switch {
	case m.kind == mutationAttachBase:
		source := replicas[GroupID(m.argument)]
		r.baseProgress = baseProgress{}
		r.baseSources = append([]baseSource{{source.group, m.sequence}}, source.baseSources...)
	case m.kind == mutationReleaseBase, m.kind == mutationDeleteReplica, r.ranges[0].End < BaseSequence:
		r.baseSources = nil
	}
}

// listSourceStates returns the sorted sequences of group on which a base depends. The caller holds
// Store.mutex.
func (s *Store) listSourceStates(group GroupID) (sequences []Sequence) {
	for _, r := range s.replicas {
		for _, source := range r.baseSources {
			if source.group == group {
				sequences = append(sequences, source.sequence)
			}
		}
	}
	slices.Sort(sequences)
	return slices.Compact(sequences)
}

// findLastSourceSequence returns the last of listSourceStates, or 0.
func (s *Store) findLastSourceSequence(group GroupID) Sequence {
	return slices.Max(append(s.listSourceStates(group), 0))
}

// extendCutBelowBase makes the cut m empty the replica r if it would end below a state that a base
// needs. One index cannot hold that state and the new history, which reuses its sequences.
func (s *Store) extendCutBelowBase(r *replica, m *mutation) {
	if m.sequence >= r.horizon {
		return
	}
	if end := r.findIndexCutEnd(m.sequence); end > 0 && end < s.findLastSourceSequence(r.group) {
		m.sequence = 0
	}
}

// isBaseCopy reports whether e is a version that r may so far hold only in its base.
func (r *replica) isBaseCopy(e *entry) bool { return r.hasBase() && e.sequence == BaseSequence }

// insertRepairedBaseBlock follows the repair of version, which cannot change the block in the base.
func (s *Store) insertRepairedBaseBlock(group GroupID, version Version) {
	if version.Sequence != BaseSequence || !s.HasBase(group) {
		return
	}
	s.InsertVersions(group, []Version{version})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas[group].indexPosition = s.position
}
