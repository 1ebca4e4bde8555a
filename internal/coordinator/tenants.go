package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// Volumes are thin, so only sizes above this multiple of a region's capacity cause a warning.
	maxProvisioningFactor = 10
	// maxListedTenantCount bounds the names in a warning.
	maxListedTenantCount = 10
)

type tenantEntry struct {
	record   *wire.TenantRecord
	revision int64
}

// tenantTable is the cache of quorum.TableTenants, by name. A group may name a tenant that it lacks.
type tenantTable map[string]tenantEntry

func (c *cache) applyTenant(name string, event quorum.Event) error {
	if event.IsDelete {
		delete(c.tenants, name)
		return nil
	}
	previous, record := c.tenants[name].record, &wire.TenantRecord{}
	err := proto.Unmarshal(event.Value, record)
	c.tenants[name] = tenantEntry{record: record, revision: event.Revision}
	hasNewDefaults := previous == nil ||
		record.MaxIops != previous.MaxIops || record.MaxBandwidthBytes != previous.MaxBandwidthBytes
	if hasNewDefaults {
		c.needsFullPass = true
	}
	return err
}

func (t tenantTable) createPut(name string, next *wire.TenantRecord) []quorum.Transaction {
	return []quorum.Transaction{createPut(quorum.TableTenants.GetKey(name), t[name].revision, next)}
}

// provisionedBytes holds the total size of the volumes of each tenant, or of each home region.
type provisionedBytes map[string]uint64

// addGroup adds the volumes of record to the total of name, or removes them if delta is -1.
func (p provisionedBytes) addGroup(name string, record *wire.GroupRecord, delta int) {
	if delta > 0 {
		p[name] += record.SumProvisionedBytes()
		return
	}
	p[name] -= record.SumProvisionedBytes()
	if p[name] == 0 {
		delete(p, name)
	}
}

// planTenantDefaults copies the tenant's limits into the group's record. A change of a tenant
// activates every group, and so does an election. The limits stay if a rebuild has lost the tenant.
func (c *Coordinator) planTenantDefaults(edit *recordEdit) {
	tenant := c.tenants[edit.record.Tenant].record
	for index, volume := range edit.record.Volumes {
		if tenant != nil && !volume.HasDefaultsOf(tenant) {
			edit.editRecord().Volumes[index].ApplyDefaults(tenant)
		}
	}
}

// describeUnknownTenant names the known tenant with the least edit distance, if there is any.
func (c *Coordinator) describeUnknownTenant(name string) string {
	description := fmt.Sprintf("tenant %q does not exist", name)
	nearest, minDistance := "", 0
	for _, known := range slices.Sorted(maps.Keys(c.tenants)) {
		if distance := levenshtein.ComputeDistance(name, known); nearest == "" || distance < minDistance {
			nearest, minDistance = known, distance
		}
	}
	if nearest == "" {
		return description
	}
	return fmt.Sprintf("%s (the nearest name is %q)", description, nearest)
}

// listTenantWarnings accepts an empty name, which means no tenant.
func (c *Coordinator) listTenantWarnings(name string) []string {
	tenant, totalBytes := c.tenants[name].record, c.bytesByTenant[name]
	switch {
	case name != "" && tenant == nil:
		return []string{c.describeUnknownTenant(name) +
			", so it has no quota or default limits: see `epochvol tenant create`"}
	case tenant.GetQuotaBytes() != 0 && totalBytes > tenant.QuotaBytes:
		return []string{fmt.Sprintf("tenant %s has provisioned %s, above its quota of %s: "+
			"it cannot add or grow a volume", name, humanize.IBytes(totalBytes), humanize.IBytes(tenant.QuotaBytes))}
	}
	return nil
}

// listProvisioningWarnings counts arrivingBytes beside the volumes whose home is the region.
func (c *Coordinator) listProvisioningWarnings(regionName string, arrivingBytes uint64) []string {
	var capacityBytes uint64
	for _, n := range c.nodeList {
		if n.record.Region == regionName && !n.record.IsDraining {
			capacityBytes += n.getCapacityBytes()
		}
	}
	totalBytes := c.bytesByHomeRegion[regionName] + arrivingBytes
	if capacityBytes == 0 || totalBytes/maxProvisioningFactor <= capacityBytes {
		return nil
	}
	return []string{fmt.Sprintf("the volumes of region %s have %s, over %d times its capacity of %s: "+
		"writes fail once its nodes are full",
		regionName, humanize.IBytes(totalBytes), maxProvisioningFactor, humanize.IBytes(capacityBytes))}
}

// listLostTenantWarnings is for a rebuilt quorum. No node stores the tenants' records.
func (c *Coordinator) listLostTenantWarnings() []string {
	names := slices.Sorted(maps.Keys(c.bytesByTenant))
	names = slices.DeleteFunc(names, func(name string) bool { return name == "" })
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("tenants without their quota and default limits: %d, including %s. "+
		"Their volumes keep their tenant and limits. Run `epochvol tenant create` for each",
		len(names), strings.Join(names[:min(len(names), maxListedTenantCount)], ", "))}
}
