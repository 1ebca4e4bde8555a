package coordinator

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/wire"
)

// countLagBreaches returns the sum of the reported counts as minCount. count is nil if a node that has run has not reported.
func countLagBreaches(nodes []*node) (count *uint64, minCount uint64) {
	for _, n := range nodes {
		minCount += n.status.GetLagBreachCount()
	}
	if slices.ContainsFunc(nodes, func(n *node) bool { return n.status == nil && n.record.Incarnation > 0 }) {
		return nil, minCount
	}
	return new(minCount), minCount
}

// listLagBreaches returns the latest breaches that nodes have reported, newest first.
func listLagBreaches(nodes []*node) (breaches []*epochvolv1.LagBreach) {
	for _, n := range nodes {
		for _, breach := range n.status.GetLagBreaches() {
			breaches = append(breaches, &epochvolv1.LagBreach{
				Time: timestamppb.New(time.Unix(0, breach.UnixNanoseconds)), Volume: breach.Volume, Node: n.record.Name,
			})
		}
	}
	slices.SortStableFunc(breaches, func(a, b *epochvolv1.LagBreach) int {
		return b.Time.AsTime().Compare(a.Time.AsTime())
	})
	return breaches[:min(len(breaches), wire.MaxLagBreachCount)]
}
