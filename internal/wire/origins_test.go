package wire

import (
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/receipt"
)

func TestOriginsStayWithTheirRecords(t *testing.T) {
	expected := []receipt.Origin{{}, {SessionID: 7, Number: 9, OldestUnanswered: 8}, {}, {SessionID: 5, Number: 1}}
	batch := &LogBatch{}
	for index, origin := range expected {
		batch.AppendFragment(&Fragment{Sequence: uint64(index), Origin: origin})
	}
	var actual []receipt.Origin
	collectOrigin := func(f Fragment) error {
		actual = append(actual, f.Origin)
		return nil
	}
	if err := batch.VisitFragments(collectOrigin); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("origins=%+v error=%v, expected %+v", actual, err, expected)
	}
	for _, invalid := range [][]uint64{batch.Origins[:7], {1, 7, 9, 1}} {
		if (&LogBatch{Fragments: batch.Fragments, Origins: invalid}).VisitFragments(collectOrigin) == nil {
			t.Errorf("the origins %v were accepted", invalid)
		}
	}
}
