package coordinator

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	maxTenantCount    = 50_000
	maxIOPSLimit      = 1_000_000_000
	minBandwidthLimit = 4 * config.KiB
	maxBandwidthLimit = config.TiB
)

// limitRequest is a request that sets limits. 0 means none.
type limitRequest interface {
	GetMaxIops() uint64
	GetMaxBandwidthBytes() uint64
}

func validateLimits(request limitRequest) error {
	if request.GetMaxIops() > maxIOPSLimit {
		return createError(connect.CodeInvalidArgument,
			"invalid max_iops %d: it must be at most %d", request.GetMaxIops(), maxIOPSLimit)
	}
	bandwidth := config.ByteSize(request.GetMaxBandwidthBytes())
	if bandwidth != 0 && (bandwidth < minBandwidthLimit || bandwidth > maxBandwidthLimit) {
		return createError(connect.CodeInvalidArgument,
			"invalid max_bandwidth of %d bytes per second: it must be from %s to %s",
			uint64(bandwidth), minBandwidthLimit, maxBandwidthLimit)
	}
	return nil
}

func (c *Coordinator) findTenant(name string) (*wire.TenantRecord, error) {
	if record := c.tenants[name].record; record != nil {
		return record, nil
	}
	return nil, createError(connect.CodeNotFound, "%s", c.describeUnknownTenant(name))
}

// CreateTenant implements AdminService. Volumes that already name the tenant become subject to it.
func (c *Coordinator) CreateTenant(
	task *eventloop.Task, request *epochvolv1.CreateTenantRequest,
) (*epochvolv1.CreateTenantResponse, error) {
	err := cmp.Or(validateName("tenant", request.Name), validateLimits(request))
	if err != nil {
		return nil, err
	}
	err = c.applyRequest(task, request, func() ([]quorum.Transaction, error) {
		if c.tenants[request.Name].record != nil {
			return nil, createError(connect.CodeAlreadyExists, "tenant %q already exists", request.Name)
		}
		if len(c.tenants) >= maxTenantCount {
			return nil, createError(connect.CodeResourceExhausted,
				"the cluster has reached its limit of %d tenants", maxTenantCount)
		}
		return c.tenants.createPut(request.Name, &wire.TenantRecord{
			QuotaBytes: request.QuotaBytes, MaxIops: request.MaxIops, MaxBandwidthBytes: request.MaxBandwidthBytes,
		}), nil
	})
	if err != nil {
		return nil, err
	}
	return &epochvolv1.CreateTenantResponse{Warnings: c.listTenantWarnings(request.Name)}, nil
}

// UpdateTenant implements AdminService. The planner copies new defaults to the volumes.
func (c *Coordinator) UpdateTenant(
	task *eventloop.Task, request *epochvolv1.UpdateTenantRequest,
) (*epochvolv1.UpdateTenantResponse, error) {
	if err := cmp.Or(validateName("tenant", request.Name), validateLimits(request)); err != nil {
		return nil, err
	}
	err := c.applyRequest(task, request, func() ([]quorum.Transaction, error) {
		record, err := c.findTenant(request.Name)
		if err != nil {
			return nil, err
		}
		next := proto.CloneOf(record)
		if request.QuotaBytes != nil {
			next.QuotaBytes = *request.QuotaBytes
		}
		if request.MaxIops != nil {
			next.MaxIops = *request.MaxIops
		}
		if request.MaxBandwidthBytes != nil {
			next.MaxBandwidthBytes = *request.MaxBandwidthBytes
		}
		return c.tenants.createPut(request.Name, next), nil
	})
	if err != nil {
		return nil, err
	}
	return &epochvolv1.UpdateTenantResponse{Warnings: c.listTenantWarnings(request.Name)}, nil
}

// DeleteTenant implements AdminService.
func (c *Coordinator) DeleteTenant(
	task *eventloop.Task, request *epochvolv1.DeleteTenantRequest,
) (*epochvolv1.DeleteTenantResponse, error) {
	name := request.Name
	if err := validateName("tenant", name); err != nil {
		return nil, err
	}
	if err := c.acquireLedger(task, name); err != nil {
		return nil, err
	}
	return &epochvolv1.DeleteTenantResponse{}, c.applyRequest(task, request, func() ([]quorum.Transaction, error) {
		if totalBytes := c.bytesByTenant[name]; totalBytes > 0 {
			return nil, createError(connect.CodeFailedPrecondition,
				"tenant %s still has volumes of %s: delete them, or give them to another tenant",
				name, config.ByteSize(totalBytes))
		}
		if _, err := c.findTenant(name); err != nil {
			return nil, err
		}
		if ledger := c.findLedger(name); ledger == nil || ledger.reservedBytes > 0 {
			return nil, createTenantBusyError(name)
		}
		delete(c.ledgers, name) // A later creation stores a new token, which conflicts with the deletion.
		return []quorum.Transaction{createDelete(quorum.TableTenants.GetKey(name), c.tenants[name].revision)}, nil
	})
}

// ListTenants implements AdminService.
func (c *Coordinator) ListTenants(
	*eventloop.Task, *epochvolv1.ListTenantsRequest,
) (*epochvolv1.ListTenantsResponse, error) {
	if err := c.checkReady(); err != nil {
		return nil, err
	}
	tenants := map[string]*epochvolv1.Tenant{}
	for name, entry := range c.tenants {
		tenants[name] = &epochvolv1.Tenant{
			Name: name, QuotaBytes: entry.record.QuotaBytes, UsedBytes: new(uint64(0)),
			MaxIops: entry.record.MaxIops, MaxBandwidthBytes: entry.record.MaxBandwidthBytes,
		}
	}
	for _, g := range c.groups {
		name := g.record.Tenant
		if name == "" {
			continue
		}
		if tenants[name] == nil {
			tenants[name] = &epochvolv1.Tenant{Name: name, IsImplicit: true, UsedBytes: new(uint64(0))}
		}
		c.addGroupToTenant(tenants[name], g)
	}
	compareNames := func(a, b *epochvolv1.Tenant) int { return cmp.Compare(a.Name, b.Name) }
	return &epochvolv1.ListTenantsResponse{Tenants: slices.SortedFunc(maps.Values(tenants), compareNames)}, nil
}

func (c *Coordinator) addGroupToTenant(described *epochvolv1.Tenant, g *group) {
	described.VolumeCount += uint32(len(g.record.Volumes))
	described.ProvisionedBytes += g.record.SumProvisionedBytes()
	tenant := c.tenants[described.Name].record
	isDelivered := g.status.GetVersion() >= g.volumesVersion
	for _, volume := range g.record.Volumes {
		if usedBytes := g.getUsedBytes(volume); usedBytes == nil {
			described.UsedBytes = nil
		} else if described.UsedBytes != nil {
			*described.UsedBytes += *usedBytes
		}
		if tenant != nil && (!isDelivered || !volume.HasDefaultsOf(tenant)) {
			described.PendingVolumeCount++
		}
	}
}
