package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
)

type followerController struct{ Controller }

func (followerController) FindActiveTerm() Term  { return nil }
func (followerController) GetLeaderName() string { return "leader" }

// blockingLeader answers one listing for each value of permits.
type blockingLeader struct {
	epochvolv1connect.AdminServiceClient
	callCount atomic.Int64
	permits   chan struct{}
}

func (l *blockingLeader) ListVolumes(context.Context, *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
	l.callCount.Add(1)
	<-l.permits
	return &epochvolv1.ListVolumesResponse{}, nil
}

func TestForwardedCallsAreLimitedForEachTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := &blockingLeader{permits: make(chan struct{})}
		defer close(leader.permits)
		_, handler := NewHandler(Options{
			Controller: followerController{}, ControllerName: "follower", Logger: slog.New(slog.DiscardHandler),
			Peers: map[string]epochvolv1connect.AdminServiceClient{"leader": leader},
		})
		startListing := func(identity string) {
			request := httptest.NewRequest(http.MethodPost, epochvolv1connect.AdminServiceListVolumesProcedure, strings.NewReader("{}"))
			request.Header.Set("Content-Type", "application/json")
			request.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{Subject: pkix.Name{CommonName: identity}}}}}
			go handler.ServeHTTP(httptest.NewRecorder(), request)
		}
		checkCallCount := func(expected int64) {
			t.Helper()
			synctest.Wait()
			if actual := leader.callCount.Load(); actual != expected {
				t.Errorf("the leader has received %d calls, expected %d", actual, expected)
			}
		}
		for range maxForwardedTenantCallCount + 2 {
			startListing("tenant:alpha")
		}
		checkCallCount(maxForwardedTenantCallCount)
		startListing("tenant:beta")
		checkCallCount(maxForwardedTenantCallCount + 1)
		leader.permits <- struct{}{} // The first call returns, which frees one slot of alpha.
		checkCallCount(maxForwardedTenantCallCount + 2)
	})
}
