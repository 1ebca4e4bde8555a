package node

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/epochvol/epochvol/internal/processmetrics"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/vfs"
)

func (i *instance) newMetricsHandler() http.Handler {
	registry := processmetrics.NewRegistry(i.network.GetCredentials())
	registry.MustRegister(metricsCollector{i})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// metricsCollector reads each source once per scrape.
type metricsCollector struct{ instance *instance }

// Describe describes nothing, which makes the collector unchecked: registering it must not wait for the loop.
func (metricsCollector) Describe(chan<- *prometheus.Desc) {}

func (c metricsCollector) Collect(metrics chan<- prometheus.Metric) {
	c.instance.collectEngineMetrics(metrics)
	c.instance.collectStoreMetrics(metrics)
	c.instance.collectNetworkMetrics(metrics)
}

type metricSink chan<- prometheus.Metric

func (s metricSink) addCounter(name, help string, value uint64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("epochvol_"+name, help, nil, nil), prometheus.CounterValue, float64(value))
}

func (s metricSink) addGauge(name, help string, value float64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("epochvol_"+name, help, nil, nil), prometheus.GaugeValue, value)
}

func (s metricSink) addPeerGauge(name, help, peerName string, value float64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("epochvol_"+name, help, []string{"peer"}, nil), prometheus.GaugeValue, value, peerName)
}

func (s metricSink) addHistogram(name, help string, histogram *replication.Histogram) {
	s <- prometheus.MustNewConstHistogram(prometheus.NewDesc("epochvol_"+name, help, nil, nil), histogram.Count, histogram.Sum.Seconds(), histogram.GetCumulativeCounts())
}

func (s metricSink) addSlowestWrites(totals *replication.StageTotals) {
	description := prometheus.NewDesc("epochvol_slowest_writes_total",
		"The slowest 1% of the writes of each second.", nil, nil)
	s <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, totals.WriteCount)
	description = prometheus.NewDesc("epochvol_slowest_write_seconds_total",
		"Time that the writes of epochvol_slowest_writes_total spent in each stage.", []string{"stage"}, nil)
	for index, stage := range replication.WriteStageNames {
		seconds := totals.Durations[index].Seconds()
		s <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, seconds, stage)
	}
}

func (s metricSink) addWaits(waitSeconds map[string]float64) {
	description := prometheus.NewDesc("epochvol_write_wait_seconds_total",
		"Time that writes and flushes waited in each stage, sampled ten times a second.", []string{"stage"}, nil)
	for stage, seconds := range waitSeconds {
		s <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, seconds, stage)
	}
}

// collectEngineMetrics fails the scrape if the loop does not respond, so that a stalled node does not look healthy.
func (i *instance) collectEngineMetrics(s metricSink) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	m, err := callEngine(ctx, i, func(reply func(replication.Metrics)) { reply(i.engine.GetMetrics()) })
	if err != nil {
		s <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	s.addCounter("writes_total", "Write, trim and write-zeroes requests of this node's clients.", m.WriteCount)
	s.addCounter("written_blocks_total", "4 KiB blocks that this node's clients wrote.", m.WrittenBlockCount)
	s.addCounter("throttled_writes_total",
		"Durable writes whose reply waited for a link to another region.", m.ThrottledWriteCount)
	s.addCounter("reads_total", "Read requests of this node's clients.", m.ReadCount)
	s.addCounter("backfilled_bytes_total", "Bytes received by backfill.", m.BackfilledBytes)
	s.addCounter("mirror_fallbacks_total",
		"Mirror copies that were interrupted for memory or dropped for space.", m.MirrorFallbackCount)
	s.addGauge("mirror_tail_bytes", "The log that this node's mirrors hold in memory.", float64(m.MirrorTailBytes))
	s.addCounter("lag_breaches_total", "Times that a group's lag exceeded the loss window.", m.LagBreachCount)
	s.addCounter("scrubbed_bytes_total", "Bytes read to find corruption.", m.ScrubbedBytes)
	s.addGauge("scrub_progress_ratio", "The finished part of the latest scrub pass.", m.ScrubCompletedRatio)
	s.addGauge("scrub_overdue", "1 while a scrub pass has lasted longer than scrub_period.", float64(m.OverdueScrubCount))
	s.addCounter("corrupt_blocks_total", "Blocks that were unreadable or failed their checksum.", m.CorruptBlockCount)
	s.addCounter("repaired_blocks_total", "Corrupt blocks replaced from another replica.", m.RepairedBlockCount)
	s.addCounter("unrepaired_blocks_total", "Reads of a corrupt block of which no replica returned a good copy.", m.UnrepairedBlockCount)
	s.addCounter("digest_mismatches_total", "Comparisons in which two replicas differed.", m.DigestMismatchCount)
	s.addGauge("lag_seconds", "The worst lag of the groups that this node owns.", m.MaxLag.Seconds())
	s.addGauge("owned_groups", "Groups that this node owns.", float64(m.OwnedGroupCount))
	s.addGauge("replicas", "Groups of which this node holds a replica, in any role.", float64(m.ReplicaCount))
	s.addGauge("throttled_groups", "Owned groups whose writes were delayed in the last second.", float64(m.ThrottledGroupCount))
	s.addGauge("unfilled_clones", "Replicas of clones that still depend on the blocks of their source.", float64(m.UnfilledCloneCount))
	s.addGauge("backfilling_groups", "Replicas that this node is backfilling.", float64(m.BackfillingGroupCount))
	s.addGauge("groups_without_lease", "Owned groups that cannot be served now.", float64(m.GroupWithoutLeaseCount))
	s.addGauge("witness_active_groups", "Owned groups whose witness receives the log, or holds what the standby lacks.", float64(m.WitnessActiveGroupCount))
	s.addGauge("retained_log_bytes", "Log that the owned groups hold in memory.", float64(m.RetainedLogBytes))
	s.addHistogram("store_commit_seconds", "Duration of a group commit.", &m.CommitDurations)
	s.addHistogram("mirror_round_trip_seconds", "Time from sending a batch to a mirror until its confirmation.", &m.MirrorDurations)
	s.addSlowestWrites(&m.SlowestWrites)
	s.addWaits(m.WaitSeconds)
	s.addTenantMetrics(m.Tenants)
	for _, peer := range m.Peers {
		s.addPeerGauge("peer_in_flight_bytes", "Log that was sent to the peer and is not confirmed.", peer.Name, float64(peer.InFlightBytes))
		s.addPeerGauge("peer_unsent_bytes", "Acknowledged log that waits to be sent to the peer.", peer.Name, float64(peer.UnsentBytes))
		s.addPeerGauge("peer_exposed_bytes", "Log that is acknowledged and that the peer has not confirmed.", peer.Name, float64(peer.ExposedBytes))
		s.addPeerGauge("peer_drain_bytes_per_second", "The rate at which the peer confirms the log.", peer.Name, peer.DrainBytesPerSecond)
	}
}

func (i *instance) collectStoreMetrics(s metricSink) {
	usage := i.store.GetUsage()
	readCount, readBytes := vfs.GetReadTotals()
	s.addCounter("disk_reads_total", "Read requests of the store to the disk.", readCount)
	s.addCounter("disk_read_bytes_total", "All bytes that the store read.", readBytes)
	s.addCounter("disk_written_bytes_total", "All bytes that the store wrote.", usage.WrittenBytes)
	s.addCounter("store_relocated_bytes_total", "Bytes that garbage collection copied.", usage.RelocatedBytes)
	s.addCounter("store_checkpoint_bytes_total", "Bytes of index pages and metadata written.", usage.CheckpointBytes)
	s.addCounter("store_commits_total", "Group commits.", usage.CommitCount)
	s.addCounter("store_checkpoints_total", "Checkpoints of the index.", usage.CheckpointCount)
	s.addCounter("store_replacements_total", "Corrupt stores that this process replaced with an empty one.", uint64(i.replacementCount))
	s.addGauge("saved_stores", "Replaced corrupt stores that were on the disk when the store was opened.", float64(i.savedStoreCount))
	s.addGauge("store_space_state", "0 if the store accepts writes, 1 while it delays them, and 2 while it is full.", float64(i.store.GetSpaceState()))
	s.addGauge("store_capacity_bytes", "The limit of epochvol_store_disk_bytes.", float64(usage.CapacityBytes))
	s.addGauge("store_usable_bytes", "The limit of epochvol_store_live_bytes.", float64(usage.UsableBytes))
	s.addGauge("store_live_bytes", "Retained blocks and their index.", float64(usage.LiveBytes))
	s.addGauge("store_disk_bytes", "The size of the store's files.", float64(usage.DiskBytes))
	s.addGauge("store_index_bytes", "Index pages and metadata on disk.", float64(usage.IndexBytes))
	s.addGauge("store_index_cache_bytes", "Memory of all structures that cache or buffer the index.",
		float64(usage.IndexMemoryBytes))
	s.addGauge("store_index_memory_limit_bytes", "index_memory: the limit of epochvol_store_index_cache_bytes.",
		float64(i.store.GetIndexMemoryLimit()))
}

func (i *instance) collectNetworkMetrics(s metricSink) {
	statistics := i.transport.GetStatistics()
	s.addCounter("wan_sent_bytes_total", "Bytes sent to nodes of other regions, after compression.", statistics.CrossRegionSentBytes)
	s.addCounter("wan_uncompressed_bytes_total", "Bytes sent to nodes of other regions, before compression.",
		statistics.CrossRegionSentBytes+statistics.CompressionSavedBytes)
	s.addCounter("wan_received_bytes_total", "Bytes received from nodes of other regions.", statistics.CrossRegionReceivedBytes)
	s.addCounter("wan_compression_saved_bytes_total", "Bytes that compression removed from what this node sent.", statistics.CompressionSavedBytes)
	s.addCounter("wan_resent_bytes_total", "Bytes sent again on another connection because the first was late.", statistics.ResentBytes)
	s.addCounter("lan_sent_bytes_total", "Bytes sent to nodes of this region.", statistics.SameRegionSentBytes)
	s.addCounter("lan_received_bytes_total", "Bytes received from nodes of this region.", statistics.SameRegionReceivedBytes)
	s.addGauge("peer_sessions", "Sessions with other nodes.", float64(statistics.SessionCount))
	s.addGauge("peer_connections", "TCP connections of the sessions with other nodes.", float64(statistics.StripeCount))
	s.addGauge("nbd_connections", "NBD connections.", float64(i.nbdServer.GetConnectionCount()))
}
