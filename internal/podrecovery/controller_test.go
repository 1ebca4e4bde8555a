package podrecovery

import (
	"context"
	"log/slog"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes/fake"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// unreachableCluster answers no listing.
type unreachableCluster struct{ Cluster }

func (unreachableCluster) ListVolumes(ctx context.Context, _ *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestLeaderThatCannotListVolumesResigns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var replicas sync.WaitGroup
		defer replicas.Wait()
		defer cancel()
		api := fake.NewClientset(newFixture().persistentVolume)
		startReplica := func(address string, cluster Cluster) {
			informers, err := startInformers(ctx, api)
			if err != nil {
				t.Fatal(err)
			}
			c := &Controller{cluster: cluster, api: api, leaseAPI: api, informers: informers, options: Options{
				Namespace: "epochvol", WebhookAddress: netip.MustParseAddrPort(address + ":9443"), Logger: slog.New(slog.DiscardHandler),
			}}
			replicas.Go(func() {
				if err := c.runElections(ctx, nil); err != nil {
					t.Error(err)
				}
			})
		}
		expectLeader := func(delay time.Duration, expected string) {
			t.Helper()
			time.Sleep(delay)
			lease, err := api.CoordinationV1().Leases("epochvol").Get(ctx, componentName, metav1.GetOptions{})
			if err != nil || !strings.HasPrefix(*lease.Spec.HolderIdentity, expected+"-") {
				t.Fatalf("the Lease is %v (error: %v), expected the holder %s", lease, err, expected)
			}
		}
		startReplica("192.0.2.1", unreachableCluster{})
		expectLeader(time.Second, "192.0.2.1")
		// A replica without a rival leads again, since pods with other drivers' claims need a leader too.
		expectLeader(isolationTimeout+campaignDelay+5*time.Second, "192.0.2.1")
		startReplica("192.0.2.2", &fencedCluster{})
		expectLeader(30*time.Second, "192.0.2.2")
		for range 20 {
			expectLeader(5*time.Second, "192.0.2.2")
		}
	})
}
