package capacity

import (
	"cmp"
	"slices"
)

// Kind is a kind of evictable data. A node evicts a kind only for the excess that remains without
// all earlier kinds. A new kind needs a constant, a row of kindRules, and a list of its candidates.
type Kind int

// The kinds, in the order of their eviction.
const (
	// KindWitnessDrill is a drill on a witness. The controller replaces the witness of a nearly
	// full node by an empty one, although it may have the only remote copy.
	KindWitnessDrill Kind = iota
	// KindThirdCopy is the mirror's copy of a group that has a complete, reachable remote copy.
	KindThirdCopy
	// KindWitnessCopy is a second remote copy. Only a commit of the controller evicts it.
	KindWitnessCopy
	// KindDrill is the overwritten blocks that a drill retains.
	KindDrill
	// KindSecondCopy is any other mirror's copy.
	KindSecondCopy
	// KindRebuiltCopy is the incomplete first copy of a standby that replaces an unreachable one.
	KindRebuiltCopy
	// KindCount is the number of kinds.
	KindCount
)

type kindRule struct {
	// limit is the fill above which the node evicts the kind.
	limit Percent
	// getFillBytes selects the measurement to which limit applies.
	getFillBytes func(Fill) uint64
	// minClass is the lowest class whose requests count on the kind's space.
	minClass Class
}

var kindRules = [KindCount]kindRule{
	KindWitnessDrill: {PlacementLimit, Fill.getLiveBytes, ClassRemoteCopy},
	KindThirdCopy:    {EvictionLimit, Fill.getLastingBytes, ClassRemoteCopy},
	KindWitnessCopy:  {CopyLimit, Fill.getLastingBytes, ClassCount},
	KindDrill:        {LastResortLimit, Fill.getLastingBytes, ClassRemoteCopy},
	KindSecondCopy:   {LastResortLimit, Fill.getLastingBytes, ClassWitness},
	KindRebuiltCopy:  {LastResortLimit, Fill.getSettledBytes, ClassWitness},
}

// Fill is the bytes of a store that can cause an eviction. A reservation causes none, since it is
// an upper bound that can be many times too large.
type Fill struct {
	LiveBytes uint64
	// SettledBytes omit what is about to be freed, and LastingBytes also what catch-ups retain.
	SettledBytes, LastingBytes uint64
}

func (f Fill) getLiveBytes() uint64    { return f.LiveBytes }
func (f Fill) getSettledBytes() uint64 { return f.SettledBytes }
func (f Fill) getLastingBytes() uint64 { return f.LastingBytes }

// Candidate is data that a node may evict. Item is the caller's reference to it.
type Candidate[Item any] struct {
	Kind      Kind
	SizeBytes uint64
	// Rank orders the candidates of one kind, the lowest first. Among equals the largest is first.
	Rank int
	// IsUndecided means that its eviction needs a newer proof or size. No later candidate passes it.
	IsUndecided bool
	Item        Item
}

// SelectEvictions returns the first of candidates, in the order of their eviction, that cover the
// excess of fill. Only the last can be undecided. usage.EvictableBytes are the sums of candidates.
func SelectEvictions[Item any](usage Usage, fill Fill, candidates []Candidate[Item]) (selected []Candidate[Item]) {
	var excessBytes [KindCount]uint64
	for kind := range KindCount {
		excessBytes[kind] = usage.GetExcessBytes(fill, kind)
	}
	var ordered []Candidate[Item]
	for _, candidate := range candidates {
		if excessBytes[candidate.Kind] > 0 {
			ordered = append(ordered, candidate)
		}
	}
	slices.SortStableFunc(ordered, func(a, b Candidate[Item]) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Rank, b.Rank), cmp.Compare(b.SizeBytes, a.SizeBytes))
	})
	for _, candidate := range ordered {
		remainingBytes := &excessBytes[candidate.Kind]
		if *remainingBytes == 0 {
			continue
		}
		selected = append(selected, candidate)
		if candidate.IsUndecided {
			break
		}
		*remainingBytes -= min(*remainingBytes, candidate.SizeBytes)
	}
	return selected
}

// GetExcessBytes returns how much of kind the node should evict.
func (u Usage) GetExcessBytes(fill Fill, kind Kind) uint64 {
	limit := kindRules[kind].limit
	if kind == KindRebuiltCopy && u.IsShortOnlyForRebuiltCopies(fill) {
		limit = FollowerLimit
	}
	toleratedBytes := limit.GetBytes(u.UsableBytes) + u.FreeingBytes
	for _, earlierBytes := range u.EvictableBytes[:kind] {
		toleratedBytes += earlierBytes
	}
	fillBytes := kindRules[kind].getFillBytes(fill)
	return fillBytes - min(fillBytes, toleratedBytes)
}

// IsShortOnlyForRebuiltCopies reports whether their eviction would end any shortage. The node then
// refuses no growth, and keeps them for as long as it can, since they may yet be completed.
func (u Usage) IsShortOnlyForRebuiltCopies(fill Fill) bool {
	copyBytes := u.EvictableBytes[KindRebuiltCopy]
	return copyBytes > 0 && fill.SettledBytes <= CopyLimit.GetBytes(u.UsableBytes)+copyBytes
}
