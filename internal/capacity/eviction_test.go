package capacity

import (
	"slices"
	"testing"
)

func selectNames(fill Fill, freeingBytes uint64, candidates []Candidate[string]) (names []string) {
	usage := Usage{UsableBytes: 100, FreeingBytes: freeingBytes}
	for _, candidate := range candidates {
		usage.EvictableBytes[candidate.Kind] += candidate.SizeBytes
	}
	for _, candidate := range SelectEvictions(usage, fill, candidates) {
		names = append(names, candidate.Item)
	}
	return names
}

func createFill(fillBytes uint64) Fill { return Fill{fillBytes, fillBytes, fillBytes} }

func TestEachKindIsEvictedOnlyForWhatTheEarlierOnesLeave(t *testing.T) {
	candidates := []Candidate[string]{
		{Kind: KindRebuiltCopy, SizeBytes: 1, Item: "rebuilt"},
		{Kind: KindSecondCopy, SizeBytes: 1, Item: "second"},
		{Kind: KindDrill, SizeBytes: 1, Item: "drill"},
		{Kind: KindWitnessCopy, SizeBytes: 1, Item: "witness"},
		{Kind: KindThirdCopy, SizeBytes: 1, Item: "small"},
		{Kind: KindThirdCopy, SizeBytes: 2, Item: "large"},
		{Kind: KindThirdCopy, SizeBytes: 1, Rank: -1, Item: "incomplete"},
		{Kind: KindWitnessDrill, Item: "witness drill"},
	}
	order := []string{"witness drill", "incomplete", "large", "small", "witness", "drill", "second", "rebuilt"}
	for fillBytes, count := range map[uint64]int{70: 0, 71: 1, 87: 1, 88: 2, 90: 3, 92: 4, 94: 5, 95: 6, 96: 7, 97: 8} {
		if actual := selectNames(createFill(fillBytes), 0, candidates); !slices.Equal(actual, order[:count]) {
			t.Errorf("fillBytes=%d evicts %q, expected %q", fillBytes, actual, order[:count])
		}
		if actual := selectNames(createFill(fillBytes+2), 2, candidates); !slices.Equal(actual, order[:count]) {
			t.Errorf("fillBytes=%d beside evicted data evicts %q, expected %q", fillBytes, actual, order[:count])
		}
	}
}

func TestNoCandidatePassesAnUndecidedOne(t *testing.T) {
	candidates := []Candidate[string]{
		{Kind: KindSecondCopy, SizeBytes: 1, Item: "second"},
		{Kind: KindDrill, IsUndecided: true, Item: "drill"},
	}
	if actual := selectNames(createFill(99), 0, candidates); !slices.Equal(actual, []string{"drill"}) {
		t.Errorf("the selection is %q, expected only the drill", actual)
	}
}

func TestRebuiltCopyThatAloneCausesTheShortageStaysLonger(t *testing.T) {
	for _, test := range []struct {
		fillBytes, copyBytes uint64
		isEvicted            bool
	}{{89, 0, false}, {90, 1, true}, {90, 2, false}, {94, 10, false}, {95, 10, true}} {
		candidates := []Candidate[string]{{Kind: KindRebuiltCopy, SizeBytes: test.copyBytes}}
		if actual := len(selectNames(createFill(test.fillBytes), 0, candidates)) > 0; actual != test.isEvicted {
			t.Errorf("%+v: isEvicted=%t", test, actual)
		}
	}
}
