package replication

import (
	"slices"
	"time"
)

// The writes that a region has answered on guaranteed_bandwidth need that whole bandwidth. While
// they are late, every node of the region therefore serves backfills across that link only at
// their minimum rate. A node learns of the other nodes' late writes from the controller.

// repairPreemptionTime is how long the controller's report of late writes applies.
const repairPreemptionTime = time.Second

type repairPreemption struct {
	lateRegions []string
	expiry      time.Duration
}

func (p *peer) hasLateLog() bool {
	return p.engine.options.GuaranteedBytesPerSecond > 0 && p.sender.regionBacklog.IsLate()
}

// listLateRegions returns NodeStatus.late_regions.
func (e *Engine) listLateRegions() (regions []string) {
	for _, p := range e.peerList {
		if region := p.record.GetRegion(); p.hasLateLog() && !slices.Contains(regions, region) {
			regions = append(regions, region)
		}
	}
	return regions
}

func (p *peer) isRepairPreempted(now time.Duration) bool {
	reported := p.engine.repairPreemption
	return p.hasLateLog() || now < reported.expiry && slices.Contains(reported.lateRegions, p.record.GetRegion())
}
