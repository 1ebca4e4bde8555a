// Package wan emulates the links between the three regions of a local cluster. Each region
// reaches the others through an HTTP CONNECT proxy of its own, which delays, limits and
// withholds the bytes of each connection. doc.go describes the model.
package wan

import (
	"fmt"
	"time"

	"github.com/epochvol/epochvol/internal/config"
)

const (
	maxRoundTrip   = 10 * time.Second
	maxLossPercent = 50
	minBandwidth   = 1000
)

// Link holds the conditions between two regions. They apply in both directions.
type Link struct {
	Regions   [2]string     `json:"regions"`
	RoundTrip time.Duration `json:"round_trip_nanoseconds"`
	// LossPercent is the probability that one packet is lost.
	LossPercent float64 `json:"loss_percent"`
	// Bandwidth is in bytes per second each way, shared by all connections. 0 is unlimited.
	Bandwidth     config.ByteSize `json:"bandwidth_bytes_per_second"`
	IsPartitioned bool            `json:"is_partitioned"`
}

// IsBetween reports whether the link joins the two regions, in either order.
func (l Link) IsBetween(first, second string) bool {
	return l.Regions == [2]string{first, second} || l.Regions == [2]string{second, first}
}

// ValidateLink checks the range of each condition.
func (l Link) ValidateLink() error {
	if l.RoundTrip < 0 || l.RoundTrip > maxRoundTrip {
		return fmt.Errorf("invalid round trip %s: expected 0 to %s", l.RoundTrip, maxRoundTrip)
	}
	if isInRange := l.LossPercent >= 0 && l.LossPercent <= maxLossPercent; !isInRange {
		return fmt.Errorf("invalid loss %g%%: expected 0 to %d", l.LossPercent, maxLossPercent)
	}
	if l.Bandwidth != 0 && l.Bandwidth < minBandwidth {
		return fmt.Errorf("invalid bandwidth %s: expected at least %d bytes per second, or 0 for no limit", l.Bandwidth, minBandwidth)
	}
	return nil
}

// Counter holds the traffic from one region to another since the WAN process started.
type Counter struct {
	FromRegion     string `json:"from_region"`
	ToRegion       string `json:"to_region"`
	DeliveredBytes uint64 `json:"delivered_bytes"`
	// ConnectionCount is the number of open connections that FromRegion has dialed.
	ConnectionCount int `json:"connection_count"`
}
