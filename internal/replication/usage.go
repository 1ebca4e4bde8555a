package replication

import (
	"maps"
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// maxTenantMetricsCount bounds the tenants that have their own metrics on one node.
	maxTenantMetricsCount = 100
	// otherTenantsName collects the remaining tenants. It is not a valid name of a tenant.
	otherTenantsName = "(other)"
)

// The indexes of OperationNames.
const (
	operationRead = iota
	operationWrite
	operationFlush
)

// OperationNames lists the kinds of request. Block status is a read, and a trim is a write.
var OperationNames = [...]string{operationRead: "read", operationWrite: "write", operationFlush: "flush"}

// TenantMetrics counts the successful requests to one tenant's exports, by OperationNames.
type TenantMetrics struct {
	Latencies     [len(OperationNames)]Histogram
	PayloadBytes  [len(OperationNames)]uint64
	ThrottledTime time.Duration
}

// tenantMetricsCache saves a lookup for each request.
type tenantMetricsCache struct {
	// metrics is nil until the first request. It belongs to tenantName.
	metrics    *TenantMetrics
	tenantName string
}

type ownerUsage struct {
	tenant  tenantMetricsCache
	volumes map[store.VolumeID]*volumeUsage
	// volumesTenant is the tenant whose requests volumes counts.
	volumesTenant string
}

type nodeUsage struct {
	tenants map[string]*TenantMetrics
	// The rankings describe the interval that ended at rankingTime.
	busiestVolumes, slowestVolumes []*wire.VolumeActivity
	rankingTime                    time.Duration
}

// addThrottledTime counts the time for which a limit of the volume has delayed a request.
func (h *Handle) addThrottledTime(duration time.Duration) {
	h.getTenantMetrics().ThrottledTime += duration
	if h.owner != nil {
		h.owner.getVolumeUsage(h.volume).counters.LimitThrottledTime += duration
	}
}

// startRequest prepares request for completeRequest.
func (h *Handle) startRequest(request *blockio.Request) {
	request.VolumeID, request.StartTime = uint32(h.volume), h.group.engine.getTime()
}

// classifyRequest returns an index of OperationNames, and the bytes that request transfers.
func classifyRequest(request *blockio.Request) (operation int, payloadBytes uint64) {
	operation = operationWrite
	switch request.Command {
	case blockio.CommandWrite:
		payloadBytes = uint64(request.Length)
	case blockio.CommandRead:
		operation, payloadBytes = operationRead, uint64(request.Length)
	case blockio.CommandBlockStatus:
		operation = operationRead
	case blockio.CommandFlush:
		operation = operationFlush
	case blockio.CommandTrim, blockio.CommandWriteZeroes:
	}
	return operation, payloadBytes
}

func (m *TenantMetrics) addRequest(operation int, payloadBytes uint64, latency time.Duration) {
	m.Latencies[operation].addDuration(latency)
	m.PayloadBytes[operation] += payloadBytes
}

// countPinnedRead counts a successful read of a snapshot or a drill.
func (h *Handle) countPinnedRead(request *blockio.Request) {
	operation, payloadBytes := classifyRequest(request)
	h.getTenantMetrics().addRequest(operation, payloadBytes, h.group.engine.getTime()-request.StartTime)
}

// completeRequest counts request, and answers it with success.
func (o *owner) completeRequest(request *blockio.Request, now time.Duration) {
	latency := now - request.StartTime
	tenant := o.engine.usage.getTenantMetrics(o.group, &o.usage.tenant)
	operation, payloadBytes := classifyRequest(request)
	tenant.addRequest(operation, payloadBytes, latency)
	volume := o.getVolumeUsage(store.VolumeID(request.VolumeID))
	volume.counters.Operations[operation].addRequest(payloadBytes, latency)
	if operation == operationWrite {
		volume.counters.ReplicationThrottledTime += o.getReplicationDelay(request, now)
	}
	o.attachLease(request)
	request.CompleteRequest(nil)
}

func findOrCreateEntry[Key comparable, Value any](entries *map[Key]*Value, key Key) *Value {
	entry := (*entries)[key]
	if entry == nil {
		if *entries == nil {
			*entries = map[Key]*Value{}
		}
		entry = new(Value)
		(*entries)[key] = entry
	}
	return entry
}

func (h *Handle) getTenantMetrics() *TenantMetrics {
	return h.group.engine.usage.getTenantMetrics(h.group, &h.tenantMetrics)
}

func (u *nodeUsage) getTenantMetrics(g *group, cache *tenantMetricsCache) *TenantMetrics {
	name := g.metadata.Record.GetTenant()
	if cache.metrics == nil || cache.tenantName != name {
		cache.tenantName = name
		if u.tenants[name] == nil && len(u.tenants) >= maxTenantMetricsCount {
			name = otherTenantsName
		}
		cache.metrics = findOrCreateEntry(&u.tenants, name)
	}
	return cache.metrics
}

// collectTenantMetrics returns a copy of the metrics. It then frees those that are unused.
func (e *Engine) collectTenantMetrics() map[string]TenantMetrics {
	copies := make(map[string]TenantMetrics, len(e.usage.tenants))
	for name, metrics := range e.usage.tenants {
		copies[name] = *metrics
	}
	isUsed := map[*TenantMetrics]bool{}
	for _, o := range e.owners {
		isUsed[o.usage.tenant.metrics] = true
	}
	for _, g := range e.groups {
		for _, h := range g.handles.all {
			isUsed[h.tenantMetrics.metrics] = true
		}
	}
	maps.DeleteFunc(e.usage.tenants, func(_ string, metrics *TenantMetrics) bool { return !isUsed[metrics] })
	return copies
}

// rankVolumes ends the present interval of the rankings.
func (e *Engine) rankVolumes(owners []*owner, now time.Duration) {
	seconds := (now - max(e.usage.rankingTime, e.startTime)).Seconds()
	var activities []*wire.VolumeActivity
	for _, o := range owners {
		record := o.group.metadata.Record
		for id, usage := range o.usage.volumes {
			activity := usage.finishRankingInterval()
			volume := record.FindVolumeByID(uint32(id))
			if volume == nil {
				delete(o.usage.volumes, id)
			} else if activity.RequestCount > 0 {
				activities = append(activities, &wire.VolumeActivity{
					Name: volume.Name, Tenant: record.Tenant,
					RequestsPerSecond:  float64(activity.RequestCount) / seconds,
					BytesPerSecond:     float64(activity.PayloadBytes) / seconds,
					MeanLatencySeconds: activity.TotalLatency.Seconds() / float64(activity.RequestCount),
				})
			}
		}
	}
	e.usage.busiestVolumes = wire.SelectBusiestVolumes(activities)
	e.usage.slowestVolumes = wire.SelectSlowestVolumes(activities)
	e.usage.rankingTime = now
}
