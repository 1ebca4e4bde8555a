package simulation

import (
	"slices"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// The random seeds check here that an update holds once the quorum has cleared its mark, which
// precedes the return of the command, and that no commit exceeds a quota.

// modeModel is the history of one volume's mode.
type modeModel struct {
	// hasBeenSynchronous stays true after an update to the asynchronous mode.
	hasBeenSynchronous bool

	// While isSynchronous is true, so is every operation with an ID above lastAsyncID.
	isSynchronous bool
	lastAsyncID   uint32
	// A rebuilt quorum cannot know which flushes through lastUnknownSequence were asynchronous.
	lastUnknownSequence uint64
	wasAsynchronous     bool
}

// observeSettings runs when the quorum commits a change of g.
func (s *simulation) observeSettings(g *groupModel, previous *wire.GroupRecord) {
	record := g.record
	isFenced := record.PendingUpdateVersion == 0
	for _, volume := range record.Volumes {
		mode := g.modes[volume.Id]
		switch {
		case !volume.IsSynchronous:
			mode.isSynchronous, mode.wasAsynchronous = false, true
		case !mode.isSynchronous && (isFenced || !mode.wasAsynchronous):
			mode.isSynchronous, mode.lastAsyncID = true, s.clients.lastWriteID
		}
		switch {
		case record.OwnerIncarnation == 0 && previous.OwnerIncarnation != 0: // The quorum is being rebuilt.
			mode.lastUnknownSequence = wire.UnknownSequence
		case record.Epoch != previous.Epoch:
			mode.lastUnknownSequence = min(mode.lastUnknownSequence, record.GetFork())
		}
		mode.hasBeenSynchronous = mode.hasBeenSynchronous || volume.IsSynchronous
		g.modes[volume.Id] = mode
	}
	if isFenced {
		g.permittedTenants = nil
	}
	g.permittedTenants = append(g.permittedTenants, record.Tenant)
	hasGrown := record.SumProvisionedBytes() > previous.SumProvisionedBytes()
	if record == previous || hasGrown || record.Tenant != previous.Tenant {
		s.checkQuota(record.Tenant)
	}
}

func (s *simulation) sumProvisionedBytes(tenant string) (totalBytes uint64) {
	for _, g := range s.listLiveGroups() {
		if g.record.Tenant == tenant {
			totalBytes += g.record.SumProvisionedBytes()
		}
	}
	return totalBytes
}

func (s *simulation) checkQuota(tenant string) {
	record := decodeValue(s, s.quorum.values[quorum.TableTenants.GetKey(tenant)], &wire.TenantRecord{})
	if record.QuotaBytes == 0 {
		return
	}
	s.countPath("quota checked")
	if totalBytes := s.sumProvisionedBytes(tenant); totalBytes > record.QuotaBytes {
		s.reportFailure("tenant %s grew to %d bytes, and its quota is %d", tenant, totalBytes, record.QuotaBytes)
	}
}

// mayEvadeFence reports whether a documented limit lets the node of c miss a deletion or an update.
func (c *connection) mayEvadeFence() bool {
	isVoid := slices.ContainsFunc(c.group.epochs, func(e *epochModel) bool {
		return e.isVoid() && (e == c.epoch || c.isPinned && e.number > c.epoch.number)
	})
	s := c.instance.simulation
	return isVoid || s.hasInvalidClock(c.instance.node, s.now) || s.hasInvalidMemberOrControllerClock(c.epoch, s.now)
}

// isSynchronous reports whether the volume has been synchronous since o was first submitted.
func (o *operation) isSynchronous() bool {
	mode := o.connection.group.modes[o.connection.volume]
	if mode.wasAsynchronous && o.connection.mayEvadeFence() {
		return false
	}
	return mode.isSynchronous && o.id > mode.lastAsyncID
}

// checkSettings runs for every successful reply.
func (s *simulation) checkSettings(o *operation) {
	c := o.connection
	isPermitted := c.tenant == "" || slices.Contains(c.group.permittedTenants, c.tenant)
	if !isPermitted && !c.isClosed && !c.mayEvadeFence() {
		s.reportFailure("node %s answered %s for the former tenant %s", c.instance.name, o, c.tenant)
	}
	var flushed uint64
	switch {
	case o.request.Command == nbd.CommandFlush:
		flushed = o.minSequence
	case o.isWrite() && o.request.IsFUA:
		flushed = o.sequence
	default:
		return
	}
	if o.isSynchronous() && c.group.modes[c.volume].wasAsynchronous {
		s.countPath("synchronous reply after an update")
	}
	if c.epoch.flushedSequences == nil {
		c.epoch.flushedSequences = map[uint32]uint64{}
	}
	c.epoch.flushedSequences[c.volume] = max(c.epoch.flushedSequences[c.volume], flushed)
}

func (s *simulation) cutOwnerCallsRandomly(g *groupModel) {
	if owner := s.findNode(g.record.Owner.Node); s.faults.isActive && s.hasChance(30) {
		s.blockTraffic(s.chooseDuration(0, 20*time.Second), func(from, to host) bool {
			return to == owner.host && from == getControllerHost(from.region)
		})
	}
}

// updateRandomly changes a volume twice, perhaps while its owner hears no controller.
func (s *simulation) updateRandomly(task *eventloop.Task, g *groupModel, name string) (err error) {
	for range 2 {
		s.cutOwnerCallsRandomly(g)
		request := &epochvolv1.UpdateVolumeRequest{
			RequestId: s.random.Uint64(), Name: name, IsWholeGroup: s.hasChance(80),
			Mode:        chooseItem(s, "", "async", "sync", "sync"),
			Tenant:      chooseItem(s, nil, new(""), new("acme"), new("acme"), new("globex")),
			HomeRegion:  chooseItem(s, "", "", "", chooseItem(s, regionNames...)),
			LocalCopies: chooseItem[uint32](s, 0, 0, 1, 2), MaxIops: chooseItem(s, nil, new(uint64(100_000))),
			RemoteCopies: chooseItem[uint32](s, 0, 0, 1, 2),
		}
		s.triggerFault()
		err = callWithCopies(s, task, (*coordinator.Coordinator).UpdateVolume, request)
		task.SleepFor(s.chooseDuration(0, 2*time.Second))
	}
	return err
}

// competeForQuota creates a tenant with a small quota, and adds volumes to it concurrently.
func (s *simulation) competeForQuota(task *eventloop.Task, _ *groupModel, name string) error {
	err := callWithCopies(s, task, (*coordinator.Coordinator).CreateTenant, &epochvolv1.CreateTenantRequest{
		RequestId: s.random.Uint64(), Name: "acme", QuotaBytes: s.chooseVolumeSize(32), MaxIops: 200_000,
	})
	task.RunParallel(3, 3, func(task *eventloop.Task, index int) {
		if index == 0 {
			update := &epochvolv1.UpdateVolumeRequest{Name: name, IsWholeGroup: true, Tenant: new("acme")}
			_, _ = callTerm(s.chooseTerm(), task, (*coordinator.Coordinator).UpdateVolume, update)
		} else if len(s.groups) < maxGroupCount {
			creation := newTenantVolumeRequest(chooseItem(s, "a", "b", "c", "d"))
			_, _ = callTerm(s.chooseTerm(), task, (*coordinator.Coordinator).CreateVolumes, creation)
		}
	})
	return err
}

func newTenantVolumeRequest(names ...string) *epochvolv1.CreateVolumesRequest {
	request := newCreateRequest(0, names...)
	request.Tenant = "acme"
	return request
}
