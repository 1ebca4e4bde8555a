package controller

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
)

const collectTimeout = 2 * time.Second

var regionStates = []string{"active", "failed", "resyncing"}

// clusterCollector exports coordinator.Metrics. Only the active controller exports them, so that they have one source.
type clusterCollector struct{ controller *controller }

// Describe sends nothing, because the set of metrics depends on leadership.
func (clusterCollector) Describe(chan<- *prometheus.Desc) {}

func (c clusterCollector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), collectTimeout)
	defer cancel()
	var values coordinator.Metrics
	t := c.controller.getConfirmedTerm()
	hasValues := t != nil && t.RunTask(ctx, func(active *coordinator.Coordinator, task *eventloop.Task) {
		values = active.GetMetrics(task)
	})
	addGauge := func(name, help string, value float64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
	}
	isActive := hasValues && !values.IsStopped
	addGauge("epochvol_controller_active", "1 if this controller runs the coordinator, and can fail volumes over.", convertBoolean(isActive), nil)
	if !isActive {
		return
	}
	for protection, count := range values.VolumeCounts {
		addGauge("epochvol_volumes", "Volumes by protection state.", float64(count), prometheus.Labels{"protection": protection})
	}
	for copyCount, count := range values.FullCopyCounts {
		addGauge("epochvol_volumes_by_full_copies", "Volumes by the number of their complete copies that are reachable, or unknown.",
			float64(count), prometheus.Labels{"full_copy_count": copyCount})
	}
	for state, count := range values.NodeCounts {
		addGauge("epochvol_nodes", "Nodes by state.", float64(count), prometheus.Labels{"state": state})
	}
	for cause, count := range values.UnhealthyNodeCounts {
		addGauge("epochvol_unhealthy_nodes", "Nodes that are not healthy, by cause.",
			float64(count), prometheus.Labels{"cause": cause})
	}
	for region, actualState := range values.RegionStates {
		for _, state := range regionStates {
			addGauge("epochvol_region_state", "1 for the region's present state.", convertBoolean(state == actualState), prometheus.Labels{"region": region, "state": state})
		}
	}
	addGauge("epochvol_open_failovers", "Open failover reports that can still become complete.", float64(values.OpenFailoverCount), nil)
	addGauge("epochvol_permanently_open_failovers", "Failover reports that stay open, since their list lacks lost writes.",
		float64(values.PermanentlyOpenFailoverCount), nil)
	addGauge("epochvol_incomplete_mirrors", "Volumes that lack their second copy in the owner's region.",
		float64(values.IncompleteMirrorCount), nil)
	addGauge("epochvol_displaced_volumes", "Volumes outside their region after a node failure.",
		float64(values.DisplacedVolumeCount), nil)
	addGauge("epochvol_unserved_volumes", "Volumes that are not known to serve, except those being cloned or deleted.",
		float64(values.UnservedVolumeCount), nil)
	addGauge("epochvol_blocked_groups", "Groups whose recovery or move cannot proceed.", float64(values.BlockedGroupCount), nil)
	addGauge("epochvol_throttled_volumes", "Volumes whose writes are being delayed.", float64(values.ThrottledVolumeCount), nil)
	addGauge("epochvol_estimated_recovery_seconds",
		"The longest estimated time from the loss of a volume's region to its promotion. NaN if no volume has an estimate.",
		cmp.Or(values.MaxRecoveryTime.Seconds(), math.NaN()), nil)
	addGauge("epochvol_max_lag_seconds", "The worst lag of the volumes whose lag is known. NaN if none is.", values.MaxLagSeconds, nil)
	output <- prometheus.MustNewConstMetric(prometheus.NewDesc("epochvol_recoveries_total", "Epochs committed since this controller became active.", nil, nil),
		prometheus.CounterValue, float64(values.RecoveryCount))
	moves := prometheus.NewDesc("epochvol_moves_total",
		"Changes of a group's owner since this controller became active.", []string{"cause"}, nil)
	for cause, count := range values.MoveCounts {
		output <- prometheus.MustNewConstMetric(moves, prometheus.CounterValue, float64(count), cause)
	}
}
