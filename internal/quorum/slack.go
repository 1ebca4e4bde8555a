package quorum

import (
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/config"
)

// ListSlackWarnings says which single failure would stop the quorum now. Only the leader calls it.
func (m *Member) ListSlackWarnings() []string {
	voterCount := 0
	var runningNames []string
	for _, member := range m.GetState().GetRaft().GetMembers() {
		if member.IsLearner {
			continue
		}
		voterCount++
		if member.Name == m.options.Name || m.DescribePeer(member.Name) == "up" {
			runningNames = append(runningNames, member.Name)
		}
	}
	return listSlackWarnings(m.options.Cluster, voterCount, runningNames)
}

// listSlackWarnings describes a quorum of voterCount voters, of which runningNames vote now.
func listSlackWarnings(cluster *config.Cluster, voterCount int, runningNames []string) (warnings []string) {
	slackCount := len(runningNames) - computeMajority(voterCount)
	state := fmt.Sprintf("the quorum has no slack: %d of its %d voters are up", len(runningNames), voterCount)
	if slackCount <= 0 {
		return []string{state + ", so the loss of one more stops failover and administration"}
	}
	runningCounts := map[string]int{}
	for _, controller := range cluster.Controllers {
		if slices.Contains(runningNames, controller.Name) {
			runningCounts[controller.Region]++
		}
	}
	if len(runningCounts) < config.RegionCount {
		return nil // No number of controllers survives the loss of a second region.
	}
	for _, region := range cluster.Regions {
		if runningCounts[region] > slackCount {
			warnings = append(warnings, fmt.Sprintf("%s, so region %s could not fail over", state, region))
		}
	}
	return warnings
}
