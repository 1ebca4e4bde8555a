package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestDoubtfulCopySuppliesNoBackfill(t *testing.T) {
	for name, test := range map[string]struct {
		record   *wire.GroupRecord
		damage   *wire.Damage
		expected bool
	}{
		"verified":                {record: &wire.GroupRecord{UnverifiedNodes: []string{"west-2"}}, expected: true},
		"unverified":              {record: &wire.GroupRecord{UnverifiedNodes: []string{"west-1"}}},
		"beside a reference copy": {record: &wire.GroupRecord{ReferenceCopy: &wire.Member{Node: "east-1"}}},
		"damaged":                 {record: &wire.GroupRecord{}, damage: &wire.Damage{BlockCount: 1}},
	} {
		s := &stream{
			owner: &owner{group: &group{metadata: &wire.ReplicaMetadata{Record: test.record}}},
			peer:  &peer{name: "west-1"}, backfill: &wire.BackfillProgress{Damage: test.damage},
		}
		if actual := s.canSupplyBackfill(); actual != test.expected {
			t.Errorf("%s: canSupplyBackfill=%t, expected %t", name, actual, test.expected)
		}
	}
}
