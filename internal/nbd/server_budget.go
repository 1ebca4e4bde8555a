package nbd

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow/fairqueue"
)

// resource is something that connections hold, and that the server shares among tenants.
type resource int

const (
	resourceConnections resource = iota
	// resourceRequestBytes is the memory of requests, from their header until their reply is sent.
	resourceRequestBytes
	// resourceInputBytes is the input that connections can accumulate while they are not read.
	resourceInputBytes
	// resourceOutputBytes is the unsent output that sockets can hold after its requests are released.
	resourceOutputBytes
	// resourceRetransmissionBytes is the space that paused connections get for input that was dropped.
	resourceRetransmissionBytes
	resourceCount
)

type amounts [resourceCount]int64

// connectionHeadroomDivisor lets one tenant have 8/9 of the connections, since the others need only few.
const connectionHeadroomDivisor = 6

// A tenant and a volume each also leave a margin of marginFactor times their bytes, up to
// 1/marginDivisor of the capacity. Many small holders would otherwise use up what idle ones need.
const marginFactor, marginDivisor = 256, 16

// serverBudget shares each resource by one rule: the more a tenant, a volume and a connection
// hold, the more they must leave free. Its mutex guards all accounts.
type serverBudget struct {
	limits   *Limits
	capacity amounts
	// isOfHost marks a SharedBudget. Its tenants are nodes, whose stalled requests no reset can reclaim.
	isOfHost   bool
	hasReserve bool

	mutex   sync.Mutex
	used    amounts
	tenants map[string]*tenantAccount
	volumes map[volumeKey]*volumeAccount
	// waiters are the connections that hold no request and cannot start one.
	waiters            fairqueue.Queue[*requestWaiter]
	usedOverdraftBytes int64
	usedReserveBytes   int64
	// reserveWaiters are those of waiters whose volume and client have answered, in that order.
	reserveWaiters []*requestWaiter
	// overdraftProgressTime is when the overdraft was last released in part, or unused.
	overdraftProgressTime time.Time
}

type tenantAccount struct {
	name        string
	used        amounts
	volumeCount int64
	// penaltyScanCount is positive for a while after a stalled connection of the tenant was closed.
	penaltyScanCount int
	// pausedCount is the number of connections that are not read.
	pausedCount atomic.Int32
}

// volumeKey has the tenant at the time of the handshake, since another may reuse a deleted name.
type volumeKey struct{ tenant, name string }

type volumeAccount struct {
	key volumeKey
	// tenant changes under the server's mutex.
	tenant atomic.Pointer[tenantAccount]
	// used and pausedCount are parts of the tenant's.
	used        amounts
	pausedCount int32
	waiters     *fairqueue.Flow[*requestWaiter]
}

// connectionBudget is the account of a connection that has an export.
type connectionBudget struct {
	server   *serverBudget
	volume   *volumeAccount
	used     amounts
	requests budgetUsage
	released chan struct{}
}

// SharedBudget is the memory of several servers, which count as one in the shares of tenants and volumes.
type SharedBudget struct{ budget *serverBudget }

// NewSharedBudget takes the values of Limits.MaxRequestBytes and Limits.MaxSocketBytes.
// A connection has the default limits, and each server bounds its own connections.
func NewSharedBudget(maxRequestBytes, maxSocketBytes int64) *SharedBudget {
	limits := Limits{MaxConnectionCount: math.MaxInt32, MaxRequestBytes: maxRequestBytes, MaxSocketBytes: maxSocketBytes}
	budget := newServerBudget(new(limits.applyDefaults()))
	budget.isOfHost = true
	budget.createReserve()
	return &SharedBudget{budget}
}

// IsMemoryScarce reports whether requests hold at least a quarter of maxRequestBytes.
func (b *SharedBudget) IsMemoryScarce() bool {
	return b.budget.getRequestBytes() >= b.budget.limits.MaxRequestBytes/4
}

func (s *serverBudget) getRequestBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.used[resourceRequestBytes] + s.usedOverdraftBytes + s.usedReserveBytes
}

func newServerBudget(limits *Limits) *serverBudget {
	return &serverBudget{
		limits: limits,
		capacity: amounts{
			resourceConnections:         int64(limits.MaxConnectionCount),
			resourceRequestBytes:        limits.MaxRequestBytes - overdraftBytes,
			resourceInputBytes:          limits.MaxSocketBytes * 5 / 8,
			resourceOutputBytes:         limits.MaxSocketBytes / 4,
			resourceRetransmissionBytes: limits.MaxSocketBytes / 8,
		},
		tenants: map[string]*tenantAccount{},
		volumes: map[volumeKey]*volumeAccount{},
		waiters: fairqueue.Queue[*requestWaiter]{IdleCredit: maxRequestCostBytes},
	}
}

// openAccount fails if the export's tenant or volume has its share of the connections.
func (s *serverBudget) openAccount(info ExportInfo) (*connectionBudget, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b := s.createAccount(info)
	if !b.isWithinShare(resourceConnections, 1) {
		b.deleteUnusedAccounts()
		return nil, fmt.Errorf("%w: tenant %q has %d connections, which is its share of the server's %d",
			ErrUnavailable, info.Tenant, b.getTenant().used[resourceConnections], s.limits.MaxConnectionCount)
	}
	b.addAmount(resourceConnections, 1)
	return b, nil
}

func (s *serverBudget) openAccountBeyondShare(info ExportInfo) *connectionBudget {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b := s.createAccount(info)
	b.addAmount(resourceConnections, 1)
	return b
}

// createAccount requires s.mutex.
func (s *serverBudget) createAccount(info ExportInfo) *connectionBudget {
	key := volumeKey{info.Tenant, info.Volume}
	volume := s.volumes[key]
	if volume == nil {
		volume = &volumeAccount{key: key, waiters: s.waiters.OpenFlow(info.Tenant)}
		s.volumes[key] = volume
		s.joinTenant(volume, info.Tenant)
	}
	return &connectionBudget{server: s, volume: volume, released: make(chan struct{}, 1)}
}

func (b *connectionBudget) getTenant() *tenantAccount { return b.volume.tenant.Load() }

// setTenant moves the volume's account, with all that its connections hold, to the tenant name.
func (b *connectionBudget) setTenant(name string) {
	b.server.mutex.Lock()
	defer b.server.mutex.Unlock()
	if isClosed := b.used[resourceConnections] == 0; isClosed || b.getTenant().name == name {
		return
	}
	b.server.leaveTenant(b.volume)
	b.server.joinTenant(b.volume, name)
}

func (b *connectionBudget) addPausedCount(delta int32) {
	b.server.mutex.Lock()
	defer b.server.mutex.Unlock()
	b.volume.pausedCount += delta
	b.getTenant().pausedCount.Add(delta)
}

func (b *connectionBudget) closeAccount() {
	b.server.mutex.Lock()
	defer b.server.mutex.Unlock()
	b.addAmount(resourceOutputBytes, -b.used[resourceOutputBytes])
	b.addAmount(resourceConnections, -1)
	b.deleteUnusedAccounts()
}

// acquireAmount returns false if amount exceeds the connection's share.
func (b *connectionBudget) acquireAmount(r resource, amount int64) bool {
	b.server.mutex.Lock()
	defer b.server.mutex.Unlock()
	if !b.isWithinShare(r, amount) {
		return false
	}
	b.addAmount(r, amount)
	return true
}

func (b *connectionBudget) releaseResource(r resource) {
	b.server.mutex.Lock()
	defer b.server.mutex.Unlock()
	b.addAmount(r, -b.used[r])
}

// The following methods require the server's mutex.

func (b *connectionBudget) deleteUnusedAccounts() {
	if b.volume.used[resourceConnections] == 0 {
		b.volume.waiters.Close()
		delete(b.server.volumes, b.volume.key)
		b.server.leaveTenant(b.volume)
	}
}

func (s *serverBudget) joinTenant(volume *volumeAccount, name string) {
	if s.tenants[name] == nil {
		s.tenants[name] = &tenantAccount{name: name}
	}
	s.tenants[name].addVolume(volume, 1)
	volume.tenant.Store(s.tenants[name])
	volume.waiters.SetTenant(name)
}

func (s *serverBudget) leaveTenant(volume *volumeAccount) {
	tenant := volume.tenant.Load()
	tenant.addVolume(volume, -1)
	if tenant.volumeCount == 0 {
		delete(s.tenants, tenant.name)
	}
}

// addVolume adds what volume holds, or removes it if delta is -1.
func (t *tenantAccount) addVolume(volume *volumeAccount, delta int64) {
	t.volumeCount += delta
	t.pausedCount.Add(int32(delta) * volume.pausedCount)
	for r, amount := range volume.used {
		t.used[r] += delta * amount
	}
}

// isWithinShare reports whether the connection may take amount more.
func (b *connectionBudget) isWithinShare(r resource, amount int64) bool {
	tenant := b.getTenant()
	tenantAmount := tenant.used[r]
	// This is the tenant's amount for a volume that holds the average or more, and 0 for an idle one.
	scaledVolumeAmount := min(b.volume.used[r]*tenant.volumeCount, tenantAmount)
	if r == resourceRequestBytes && tenant.penaltyScanCount > 0 {
		// Any number of tenants with stalled clients then get no more than one would.
		tenantAmount = b.server.used[r]
	}
	headroom := (tenantAmount+amount)/2 + scaledVolumeAmount/4 + (b.used[r]+amount)/4
	if r == resourceConnections {
		headroom /= connectionHeadroomDivisor
	} else {
		maxMargin := b.server.capacity[r] / marginDivisor
		headroom += min(tenant.used[r]*marginFactor, maxMargin) + min(b.volume.used[r]*marginFactor, maxMargin)
	}
	return b.server.used[r]+amount+headroom <= b.server.capacity[r]
}

func (b *connectionBudget) addAmount(r resource, amount int64) {
	b.server.used[r] += amount
	b.getTenant().used[r] += amount
	b.volume.used[r] += amount
	b.used[r] += amount
	if b.used[r] < 0 {
		panic(fmt.Sprintf("a connection holds %d of resource %d", b.used[r], r))
	}
}
