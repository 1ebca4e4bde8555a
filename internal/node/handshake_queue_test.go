package node

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/node/exports"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/security"
)

const listingDuration = 10 * time.Millisecond

// slowListingEngine takes listingDuration of the loop for each listing.
type slowListingEngine struct {
	exports.Engine
	listingCount atomic.Int64
}

func (e *slowListingEngine) ListOwnedGroups() []*replication.GroupView {
	time.Sleep(listingDuration)
	e.listingCount.Add(1)
	return nil
}

func TestListingsOfOneTenantLeaveTheLoopToOthers(t *testing.T) {
	const listingCount = 1000
	loop, err := newReactorLoop(testClock{time.Now()})
	requireSuccess(t, err)
	engine := &slowListingEngine{}
	b := newBackend(&instance{
		process: &process{network: createCluster(t).createNetwork(nodeIdentity)},
		ctx:     t.Context(), loop: loop, exports: exports.Directory{Engine: engine},
	})
	listExports := func(identity security.Identity) error {
		certificate := &x509.Certificate{Subject: pkix.Name{CommonName: identity.String()}}
		_, err := b.ListExports(t.Context(), nbd.ClientInfo{Certificate: certificate})
		return err
	}
	var started, goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	started.Add(listingCount)
	for range listingCount {
		goroutines.Go(func() {
			started.Done()
			_ = listExports(tenantIdentity) // Most end with the test.
		})
	}
	started.Wait()
	goroutines.Go(func() { loop.RunCallbacks(t.Context()) })

	requireSuccess(t, listExports(otherTenantIdentity))
	_, err = callEngine(t.Context(), b.instance, func(reply func(bool)) { reply(true) })
	requireSuccess(t, err)
	if actual := engine.listingCount.Load(); actual > listingCount/2 {
		t.Errorf("another tenant's listing and a callback waited for %d of %d listings", actual, listingCount)
	}
}

type testClock struct{ startTime time.Time }

func (c testClock) GetMonotonicTime() time.Duration { return time.Since(c.startTime) }
func (testClock) GetWallTime() time.Time            { return time.Now() }
