package coordinator

import (
	"maps"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/health"
)

// Metrics describe the cluster as the active controller sees it.
type Metrics struct {
	// VolumeCounts is by protection state, NodeCounts by node state, and RegionStates by region.
	VolumeCounts, NodeCounts                                   map[string]int
	RegionStates                                               map[string]string
	OpenFailoverCount, BlockedGroupCount, ThrottledVolumeCount int
	MaxLag                                                     time.Duration
	IncompleteMirrorCount, DisplacedVolumeCount                int
	// PermanentlyOpenFailoverCount is not part of OpenFailoverCount, whose alert would otherwise never end.
	PermanentlyOpenFailoverCount int
	// MaxRecoveryTime is the longest estimate of the groups that have one.
	MaxRecoveryTime time.Duration
	// RecoveryCount is the number of epochs that this coordinator has committed.
	RecoveryCount uint64
	// FullCopyCounts is the number of volumes by Volume.full_copy_count.
	FullCopyCounts map[uint32]uint32
	// UnhealthyNodeCounts is by health.Cause.
	UnhealthyNodeCounts map[string]int
	// MoveCounts holds, by cause, how many of them changed the owner.
	MoveCounts map[string]uint64
}

// GetMetrics returns the present values. It runs on the loop for each scrape, so only the shared summary may visit the groups.
func (c *Coordinator) GetMetrics() Metrics {
	summary := c.getSummary()
	status := summary.response
	metrics := Metrics{
		VolumeCounts: map[string]int{}, NodeCounts: map[string]int{"up": 0, "down": 0, "draining": 0, "unknown": 0}, RegionStates: map[string]string{},
		BlockedGroupCount: summary.blockedGroupCount, ThrottledVolumeCount: int(status.ThrottledVolumeCount),
		MaxLag: time.Duration(status.MaxLagSeconds * float64(time.Second)), RecoveryCount: c.recoveryCount,
	}
	metrics.PermanentlyOpenFailoverCount = int(status.PermanentlyOpenFailoverCount)
	metrics.OpenFailoverCount = int(status.OpenFailoverCount) - metrics.PermanentlyOpenFailoverCount
	metrics.MaxRecoveryTime = summary.maxRecoveryTime
	metrics.MoveCounts = maps.Clone(c.moves.counts)
	metrics.FullCopyCounts = maps.Clone(status.FullCopyCounts)
	metrics.DisplacedVolumeCount = int(status.DisplacedVolumeCount)
	metrics.IncompleteMirrorCount = int(status.IncompleteMirrorCount)
	for name, count := range status.ProtectionCounts {
		metrics.VolumeCounts[name] = int(count)
	}
	metrics.UnhealthyNodeCounts = map[string]int{}
	for _, cause := range health.ListCauses() {
		metrics.UnhealthyNodeCounts[string(cause)] = 0
	}
	for _, n := range status.Nodes {
		if n.HealthCause != "" {
			metrics.UnhealthyNodeCounts[n.HealthCause]++
		}
		metrics.NodeCounts[n.State]++
	}
	for _, r := range status.Regions {
		metrics.RegionStates[r.Name] = r.State
	}
	return metrics
}
