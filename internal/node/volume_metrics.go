package node

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/epochvol/epochvol/internal/replication"
)

var (
	volumeLatencyDescription = prometheus.NewDesc("epochvol_volume_request_seconds",
		"Latency of the volume's successful requests, without the delay of its limits.",
		[]string{"volume", "tenant", "operation"}, nil)
	volumeBytesDescription = prometheus.NewDesc("epochvol_volume_bytes_total",
		"Payload of the volume's successful requests.", []string{"volume", "tenant", "operation"}, nil)
	volumeThrottledDescription = prometheus.NewDesc("epochvol_volume_throttled_seconds_total",
		"Delay of the volume's requests, summed over the requests, by cause: limit or replication.",
		[]string{"volume", "tenant", "cause"}, nil)
	volumeLagDescription = prometheus.NewDesc("epochvol_volume_lag_seconds",
		"The lag of the volume's group.", []string{"volume", "tenant"}, nil)
)

// newVolumeMetricsHandler has its own path, since its series grow with the number of volumes.
func (i *instance) newVolumeMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(volumeMetricsCollector{i})
	// Two groups can hold one name for a moment, if a node learns of a deletion late.
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError})
}

type volumeMetricsCollector struct{ instance *instance }

// Describe describes nothing, which makes the collector unchecked.
func (volumeMetricsCollector) Describe(chan<- *prometheus.Desc) {}

// Collect fails the scrape if the loop does not respond.
func (c volumeMetricsCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	volumes, err := callEngine(ctx, c.instance, func(reply func([]replication.VolumeMetrics)) {
		reply(c.instance.engine.ListVolumeMetrics())
	})
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	for _, volume := range volumes {
		metricSink(metrics).addVolumeMetrics(volume)
	}
}

func (s metricSink) addVolumeMetrics(volume replication.VolumeMetrics) {
	name, tenant, counters := volume.Name, volume.Tenant, volume.Counters
	s <- prometheus.MustNewConstMetric(volumeLagDescription, prometheus.GaugeValue, volume.Lag.Seconds(), name, tenant)
	if counters == nil {
		return
	}
	s <- prometheus.MustNewConstMetric(volumeThrottledDescription, prometheus.CounterValue,
		counters.LimitThrottledTime.Seconds(), name, tenant, "limit")
	s <- prometheus.MustNewConstMetric(volumeThrottledDescription, prometheus.CounterValue,
		counters.ReplicationThrottledTime.Seconds(), name, tenant, "replication")
	for index, operationName := range replication.OperationNames {
		operation := &counters.Operations[index]
		s <- prometheus.MustNewConstHistogram(volumeLatencyDescription, operation.RequestCount,
			operation.TotalLatency.Seconds(), operation.GetCumulativeCounts(), name, tenant, operationName)
		s <- prometheus.MustNewConstMetric(volumeBytesDescription, prometheus.CounterValue,
			float64(operation.PayloadBytes), name, tenant, operationName)
	}
}
