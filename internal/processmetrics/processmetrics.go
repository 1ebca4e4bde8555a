// Package processmetrics defines the metrics that both nodes and controllers export.
package processmetrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/epochvol/epochvol/internal/buildinfo"
	"github.com/epochvol/epochvol/internal/security"
)

// NewRegistry returns a registry with those metrics. credentials is nil without TLS.
func NewRegistry(credentials *security.Credentials) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(collectors.NewGoCollector())
	factory := promauto.With(registry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "epochvol_build_info", Help: "Always 1. The label is the version of this process.",
		ConstLabels: prometheus.Labels{"version": buildinfo.GetVersion()},
	}).Set(1)
	if credentials == nil {
		return registry
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "epochvol_certificate_expiry_timestamp_seconds",
		Help: "When the certificate of this process expires.",
	}, func() float64 { return float64(credentials.GetExpiryTime().Unix()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "epochvol_authority_expiry_timestamp_seconds",
		Help: "The earliest expiry of a certificate authority that this process trusts.",
	}, func() float64 { return float64(credentials.GetAuthorityExpiryTime().Unix()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "epochvol_certificate_reload_failed",
		Help: "1 while this process cannot load its certificate files, and uses the previous ones.",
	}, func() float64 {
		if credentials.GetReloadFailure() != "" {
			return 1
		}
		return 0
	})
	return registry
}
