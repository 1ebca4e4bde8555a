package controller

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	nodeCalls *prometheus.CounterVec
}

func newMetrics(c *controller, registry *prometheus.Registry) *metrics {
	registry.MustRegister(clusterCollector{c})
	factory := promauto.With(registry)
	for _, region := range c.Cluster.Regions {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "epochvol_controller_is_relaying", Help: "1 if calls to the region's nodes pass through the third region.",
			ConstLabels: prometheus.Labels{"region": region},
		}, func() float64 { return convertBoolean(c.getConfirmedTerm() != nil && c.router.isRelayed(region)) })
	}
	return &metrics{nodeCalls: factory.NewCounterVec(prometheus.CounterOpts{
		Name: "epochvol_controller_node_calls_total", Help: "Calls to nodes by region and result: answered or error.",
	}, []string{"region", "result"})}
}

func (m *metrics) countNodeCall(region string, err error) {
	result := "answered"
	if err != nil {
		result = "error"
	}
	m.nodeCalls.WithLabelValues(region, result).Inc()
}

func convertBoolean(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
