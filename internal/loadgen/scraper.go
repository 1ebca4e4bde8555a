package loadgen

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/security"
)

const (
	scrapeInterval  = 250 * time.Millisecond
	scrapeTimeout   = time.Second
	maxMetricsBytes = 16 << 20

	lagMetricName    = "epochvol_lag_seconds"
	memoryMetricName = "process_resident_memory_bytes"
)

// The indexes of serverCounters.
const (
	counterCPUSeconds = iota
	counterDiskBytes
	counterWANBytes
	counterWrittenBlocks
)

var counterMetricNames = [...]string{
	counterCPUSeconds:    "process_cpu_seconds_total",
	counterDiskBytes:     "epochvol_disk_written_bytes_total",
	counterWANBytes:      "epochvol_wan_sent_bytes_total",
	counterWrittenBlocks: "epochvol_written_blocks_total",
}

type serverCounters [len(counterMetricNames)]float64

// scraper reads the metrics of every node and controller. A process that does not answer contributes nothing.
type scraper struct {
	targets []*scrapeTarget

	mutex sync.Mutex
	// worstLagSeconds is the highest lag scraped since takeWorstLag, or nil.
	worstLagSeconds *float64
	maxMemoryBytes  float64
}

type scrapeTarget struct {
	httpClient *http.Client
	url        string
	isNode     bool
	// mutex orders the target's scrapes.
	mutex sync.Mutex
	// previous is nil before the first successful scrape.
	previous map[string]float64
	// totals accumulates the counters' increases over restarts.
	totals serverCounters
}

func newScraper(cluster *config.Cluster, clusterNetwork *network.Network) *scraper {
	s := &scraper{}
	addTarget := func(server security.Identity, address string) {
		s.targets = append(s.targets, &scrapeTarget{
			httpClient: clusterNetwork.NewHTTPClient(server, ""),
			url:        clusterNetwork.GetURL(address) + "/metrics",
			isNode:     server.Role == security.RoleNode,
		})
	}
	for _, node := range cluster.Nodes {
		addTarget(security.GetNodeIdentity(node.Name), node.ControlAddress)
	}
	for _, controller := range cluster.Controllers {
		addTarget(security.GetControllerIdentity(controller.Name), controller.APIAddress)
	}
	return s
}

// scrapePeriodically scrapes each target on its own, so that a paused one delays no other.
func (s *scraper) scrapePeriodically(ctx context.Context) {
	var workers sync.WaitGroup
	for _, target := range s.targets {
		workers.Go(func() {
			for clock.SleepFor(ctx, scrapeInterval) {
				s.scrapeTarget(ctx, target)
			}
		})
	}
	workers.Wait()
}

// scrapeTotals scrapes every target now, and returns the sums of their totals and how many answered.
func (s *scraper) scrapeTotals(ctx context.Context) (sums serverCounters, answeredCount int) {
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for _, target := range s.targets {
		workers.Go(func() {
			totals, hasAnswered := s.scrapeTarget(ctx, target)
			mutex.Lock()
			defer mutex.Unlock()
			for index, total := range totals {
				sums[index] += total
			}
			if hasAnswered {
				answeredCount++
			}
		})
	}
	workers.Wait()
	return sums, answeredCount
}

func (s *scraper) scrapeTarget(ctx context.Context, target *scrapeTarget) (totals serverCounters, hasAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	target.mutex.Lock()
	defer target.mutex.Unlock()
	values, err := target.fetchMetrics(ctx)
	if err != nil {
		return target.totals, false
	}
	if target.previous != nil {
		// process_start_time_seconds is no evidence of a restart, since it follows steps of the wall clock.
		isRestarted := slices.ContainsFunc(counterMetricNames[:], func(name string) bool { return values[name] < target.previous[name] })
		for index, name := range counterMetricNames {
			if isRestarted {
				target.totals[index] += values[name]
			} else {
				target.totals[index] += max(values[name]-target.previous[name], 0)
			}
		}
	}
	target.previous = values
	if target.isNode {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if lag, isPresent := values[lagMetricName]; isPresent && (s.worstLagSeconds == nil || lag > *s.worstLagSeconds) {
			s.worstLagSeconds = &lag
		}
		s.maxMemoryBytes = max(s.maxMemoryBytes, values[memoryMetricName])
	}
	return target.totals, true
}

// fetchMetrics returns the sum over the labels of each counter, and the maximum of each gauge.
func (t *scrapeTarget) fetchMetrics(ctx context.Context) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, t.url, nil)
	if err != nil {
		return nil, err
	}
	// Compression would add to the server CPU that is being measured.
	request.Header.Set("Accept-Encoding", "identity")
	response, err := t.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("get %s: status %s", t.url, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(io.LimitReader(response.Body, maxMetricsBytes))
	if err != nil {
		return nil, err
	}
	values := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			values[name] = max(values[name]+metric.GetCounter().GetValue(), metric.GetGauge().GetValue())
		}
	}
	return values, nil
}

// takeWorstLag returns the highest lag since its last call, or nil if no node has reported one.
func (s *scraper) takeWorstLag() *float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lagSeconds := s.worstLagSeconds
	s.worstLagSeconds = nil
	return lagSeconds
}

func (s *scraper) getMaxMemoryBytes() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return uint64(s.maxMemoryBytes)
}
