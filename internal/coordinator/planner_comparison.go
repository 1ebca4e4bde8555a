package coordinator

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochvol/epochvol/internal/wire"
)

// planAndCompareRecord is planRecord. With Options.RecordComparison it first runs the reconciler on
// the same state, which has no effect, and reports how the results differ.
func (c *Coordinator) planAndCompareRecord(
	g *group, status *wire.GroupStatus, pass *planPass, p *placementBatch,
) *wire.GroupRecord {
	if c.options.RecordComparison == nil || status.Version != g.record.Version {
		return c.planRecord(g, status, pass, p)
	}
	edit := recordEdit{record: g.record}
	c.planVacating(&edit, c.nodes[pass.departures[g.record.Id]], p)
	result := c.reconcileFollowers(g, status, &edit, p)
	next := c.planRecord(g, status, pass, p)
	planned := g.record
	if next != nil {
		planned = next
	}
	differences := c.listFollowerDifferences(g.record, planned, edit.record)
	if len(differences) == 0 {
		raiseFloorForNewStandby(g, &edit)
		planSnapshots(&edit, status, g.floor)
		if planned.Floor != edit.record.Floor {
			differences = append(differences, "floor")
		}
		hasReason := strings.Contains(g.blockedReason, "a new ") || strings.Contains(g.blockedReason, "the copy to ") ||
			strings.Contains(g.blockedReason, "has lost its store")
		count := len(result.blockedReasons)
		if count == 0 && hasReason || count > 0 && !strings.Contains(g.blockedReason, result.blockedReasons[count-1].Message) {
			differences = append(differences, fmt.Sprintf("blocked: planner %t, reconciler %t", hasReason, count > 0))
		}
		for _, name := range g.record.ListNodes()[:len(g.record.Followers)+1] {
			result.isSteady = result.isSteady && c.nodes[name].isSteady
		}
		isSteady := c.areMembersSteady(g.record)
		if next == nil && g.record.TargetRegion == "" && isStatusSteady(status, g.record) && isSteady != result.isSteady {
			differences = append(differences, fmt.Sprintf("steady: planner %t, reconciler %t", isSteady, result.isSteady))
		}
	}
	if len(differences) > 0 && c.describePolicy(edit.record).NeedsSuccessor {
		differences = append(differences, "leaving owner")
	}
	c.options.RecordComparison(g.record, strings.Join(differences, " | "))
	return next
}

// listFollowerDifferences describes each node whose entry differs, without its name.
func (c *Coordinator) listFollowerDifferences(previous, planned, reconciled *wire.GroupRecord) (differences []string) {
	names := slices.Concat(previous.ListNodes(), planned.ListNodes(), reconciled.ListNodes())
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		entry := previous.FindFollower(name)
		a, b := describeEntry(planned.FindFollower(name), entry), describeEntry(reconciled.FindFollower(name), entry)
		if a == b {
			continue
		}
		origin := describeEntry(entry, entry)
		if isReferenceCopy(previous, entry) {
			origin += "+reference"
		}
		if entry != nil && c.findStore(entry.Member) == nil {
			origin += "+lost"
		}
		differences = append(differences, fmt.Sprintf("%s: %s / %s", origin, a, b))
	}
	slices.Sort(differences)
	if len(differences) > 0 && isUnverified(previous, previous.FindCountedFollower(wire.Role_ROLE_STANDBY)) {
		differences = append(differences, "unverified standby")
	}
	return differences
}

func describeEntry(entry, previous *wire.Follower) string {
	if entry == nil {
		return "none"
	}
	text := strings.TrimPrefix(entry.State.String(), "FOLLOWER_STATE_") + strings.TrimPrefix(entry.Role.String(), "ROLE")
	for _, modifier := range []struct {
		name  string
		isSet bool
	}{
		{"copy", entry.HoldsCopy || entry.IsFullWitness}, {"successor", entry.IsSuccessor},
		{"optional", entry.ReplacedNode != ""}, {"interim", entry.AwaitedNode != ""},
		{"end", entry.RetainedEnd != 0}, {"renumbered", previous != nil && entry.Number != previous.Number},
	} {
		if modifier.isSet {
			text += "+" + modifier.name
		}
	}
	return strings.ToLower(text)
}
