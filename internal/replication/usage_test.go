package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestTenantMetricsAreBoundedAndDoNotAllocate(t *testing.T) {
	const excessCount = 7
	e := &Engine{}
	request := &blockio.Request{Command: blockio.CommandWrite, Length: 512, OnComplete: func(*blockio.Request) {}}
	for index := range maxTenantMetricsCount + excessCount {
		record := &wire.GroupRecord{Tenant: fmt.Sprint("tenant-", index)}
		e.owners = append(e.owners, &owner{engine: e, group: &group{metadata: &wire.ReplicaMetadata{Record: record}}})
		e.owners[index].completeRequest(request, time.Millisecond)
	}
	tenants := e.collectTenantMetrics()
	otherCount := tenants[otherTenantsName].Latencies[operationWrite].Count
	if len(tenants) != maxTenantMetricsCount+1 || otherCount != excessCount {
		t.Errorf("tenantCount=%d otherCount=%d, expected %d and %d",
			len(tenants), otherCount, maxTenantMetricsCount+1, excessCount)
	}
	o := e.owners[0]
	if count := testing.AllocsPerRun(100, func() { o.completeRequest(request, time.Millisecond) }); count != 0 {
		t.Errorf("a request makes %g allocations, expected 0", count)
	}

	e.owners = e.owners[:1]
	e.collectTenantMetrics()
	o.group.metadata.Record.Tenant = "changed"
	o.completeRequest(request, time.Millisecond)
	if actual := e.collectTenantMetrics()["changed"].PayloadBytes[operationWrite]; actual != 512 {
		t.Errorf("the new tenant wrote %d bytes, expected 512", actual)
	}
}

func TestRankingIsEmptyAfterTheLastVolumeHasLeft(t *testing.T) {
	e := &Engine{}
	e.usage.busiestVolumes = []*wire.VolumeActivity{{Name: "moved", RequestsPerSecond: 200}}
	e.usage.slowestVolumes = e.usage.busiestVolumes
	e.startLoadMeasurement(time.Second)
	if len(e.usage.busiestVolumes)+len(e.usage.slowestVolumes) > 0 {
		t.Errorf("busiest=%v slowest=%v, expected none", e.usage.busiestVolumes, e.usage.slowestVolumes)
	}
}
