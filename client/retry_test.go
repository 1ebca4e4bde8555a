package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc/test/bufconn"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/security"
)

// adminCallHandler answers every call of a mock controller. request is the decoded message.
type adminCallHandler func(ctx context.Context, request any) (connect.AnyResponse, error)

func newMockAdminHandler(handleCall adminCallHandler) http.Handler {
	_, handler := epochvolv1connect.NewAdminServiceHandler(epochvolv1connect.UnimplementedAdminServiceHandler{},
		connect.WithInterceptors(connect.UnaryInterceptorFunc(func(connect.UnaryFunc) connect.UnaryFunc {
			return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
				return handleCall(ctx, request.Any())
			}
		})))
	return handler
}

// newMockAdminClient serves each handler as one controller, and returns a client of them.
// The connections are in memory, so that a test of timeouts can run in the virtual time of synctest.
func newMockAdminClient(t *testing.T, retryTimeout time.Duration, handlers ...http.Handler) *Client {
	t.Helper()
	cluster := config.NewCluster()
	for index := range handlers {
		name := fmt.Sprintf("controller-%d", index)
		cluster.Controllers = append(cluster.Controllers, config.Controller{Name: name, APIAddress: name + ".invalid:1"})
	}
	c, err := NewClient(cluster, WithRetryTimeout(retryTimeout))
	if err != nil {
		t.Fatal(err)
	}
	for index, handler := range handlers {
		listener := bufconn.Listen(1 << 20)
		server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}}
		server.Start()
		t.Cleanup(server.Close)
		dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
		c.controllers[index].httpClient.Transport = network.NewHTTPClientWithDialer(dial).Transport
	}
	t.Cleanup(c.Close)
	return c
}

func answerStatus(context.Context, any) (connect.AnyResponse, error) {
	return connect.NewResponse(&epochvolv1.GetStatusResponse{ActiveController: "live"}), nil
}

func answerUnavailable(context.Context, any) (connect.AnyResponse, error) {
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("election in progress"))
}

func blockUntilCancelled(ctx context.Context, _ any) (connect.AnyResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestCallSurvivesFaultyControllers(t *testing.T) {
	faults := map[string]http.Handler{
		"unavailable":      newMockAdminHandler(answerUnavailable),
		"paused":           newMockAdminHandler(blockUntilCancelled),
		"connection reset": http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }),
		"another service":  http.NotFoundHandler(),
		"truncated response": http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/proto")
			writer.Header().Set("Content-Length", "100")
		}),
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			c := newMockAdminClient(t, time.Minute, fault, fault, newMockAdminHandler(answerStatus))
			status, err := c.GetStatus(t.Context(), &epochvolv1.GetStatusRequest{})
			if err != nil || status.GetActiveController() != "live" {
				t.Fatalf("status=%v err=%v, expected the live controller's answer", status, err)
			}
			if index := c.preferredIndex.Load(); index != 2 {
				t.Fatalf("preferredIndex=%d, expected 2", index)
			}
		})
	}
}

func TestRetriesKeepOneRequestID(t *testing.T) {
	var mutex sync.Mutex
	var requestIDs []uint64
	handler := newMockAdminHandler(func(ctx context.Context, request any) (connect.AnyResponse, error) {
		mutex.Lock()
		defer mutex.Unlock()
		requestIDs = append(requestIDs, request.(*epochvolv1.CreateVolumesRequest).GetRequestId())
		if len(requestIDs) < 6 {
			return answerUnavailable(ctx, request)
		}
		return connect.NewResponse(&epochvolv1.CreateVolumesResponse{}), nil
	})
	request := &epochvolv1.CreateVolumesRequest{Names: []string{"db"}}
	if _, err := newMockAdminClient(t, time.Minute, handler, handler, handler).CreateVolumes(t.Context(), request); err != nil {
		t.Fatal(err)
	}
	mutex.Lock()
	defer mutex.Unlock()
	if distinctIDs := slices.Compact(slices.Clone(requestIDs)); len(distinctIDs) != 1 || distinctIDs[0] == 0 || request.GetRequestId() != 0 {
		t.Fatalf("sent IDs %v and left %d in the caller's request, expected one non-zero ID and 0", requestIDs, request.GetRequestId())
	}
}

func TestAttemptForwardedToPausedLeaderIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int32
		c := newMockAdminClient(t, time.Minute, newMockAdminHandler(func(ctx context.Context, request any) (connect.AnyResponse, error) {
			if callCount.Add(1) == 1 {
				return blockUntilCancelled(ctx, request)
			}
			return answerStatus(ctx, request)
		}))
		if _, err := c.GetStatus(t.Context(), &epochvolv1.GetStatusRequest{}); err != nil {
			t.Fatal(err)
		}
	})
}

func TestErrorAnswerIsNotRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int32
		c := newMockAdminClient(t, time.Minute, newMockAdminHandler(func(context.Context, any) (connect.AnyResponse, error) {
			callCount.Add(1)
			return nil, connect.NewError(connect.CodeNotFound, errors.New("no such volume"))
		}))
		if _, err := c.GetVolume(t.Context(), "db"); connect.CodeOf(err) != connect.CodeNotFound || callCount.Load() != 1 {
			t.Fatalf("err=%v after %d calls, expected not_found after 1", err, callCount.Load())
		}
	})
}

func TestTimeoutNamesEachControllersFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockAdminClient(t, 1500*time.Millisecond, newMockAdminHandler(answerUnavailable), newMockAdminHandler(blockUntilCancelled))
		_, err := c.GetStatus(t.Context(), &epochvolv1.GetStatusRequest{})
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Fatalf("err=%v, expected unavailable", err)
		}
		for _, expected := range []string{"controller-0", "election in progress", "controller-1", "no response"} {
			if !strings.Contains(err.Error(), expected) {
				t.Errorf("error %q lacks %q", err, expected)
			}
		}
	})
}

func TestUntrustedCertificateIsNotRetried(t *testing.T) {
	server := httptest.NewTLSServer(newMockAdminHandler(answerStatus))
	defer server.Close()
	cluster := config.NewCluster()
	cluster.ClusterID, cluster.Security.CertificateDirectory = "test", t.TempDir()
	cluster.Controllers = []config.Controller{{Name: "east-controller", APIAddress: server.Listener.Addr().String(), QuorumAddress: "127.0.0.1:1"}}
	if _, err := security.CreateClusterCertificates(cluster); err != nil {
		t.Fatal(err)
	}
	c, err := NewClient(cluster)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := c.GetStatus(ctx, &epochvolv1.GetStatusRequest{}); err == nil || !strings.Contains(err.Error(), "certificate") || ctx.Err() != nil {
		t.Fatalf("err=%v contextError=%v, expected a certificate error before the deadline", err, ctx.Err())
	}
}

func TestCancellationEndsCall(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	c := newMockAdminClient(t, time.Hour, newMockAdminHandler(func(ctx context.Context, request any) (connect.AnyResponse, error) {
		cancel()
		return blockUntilCancelled(ctx, request)
	}))
	if _, err := c.GetStatus(ctx, &epochvolv1.GetStatusRequest{}); !errors.Is(err, context.Canceled) {
		t.Fatalf("err=%v, expected context.Canceled", err)
	}
}

func TestLongCallIsSentOnceAndOutlivesRetryTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retryTimeout = 2 * time.Second
		var verifyCount atomic.Int32
		handler := newMockAdminHandler(func(ctx context.Context, request any) (connect.AnyResponse, error) {
			if _, isVerify := request.(*epochvolv1.VerifyVolumeRequest); !isVerify {
				return answerStatus(ctx, request)
			}
			verifyCount.Add(1)
			clock.SleepFor(ctx, retryTimeout+time.Second)
			return connect.NewResponse(&epochvolv1.VerifyVolumeResponse{IsIdentical: true}), nil
		})
		result, err := newMockAdminClient(t, retryTimeout, handler, handler, handler).VerifyVolume(t.Context(), &epochvolv1.VerifyVolumeRequest{})
		if err != nil || !result.GetIsIdentical() || verifyCount.Load() != 1 {
			t.Fatalf("result=%v err=%v after %d calls, expected success after 1", result, err, verifyCount.Load())
		}
	})
}

func TestLongCallLeavesControllerThatPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isPaused atomic.Bool
		pausingHandler := newMockAdminHandler(func(ctx context.Context, request any) (connect.AnyResponse, error) {
			if _, isVerify := request.(*epochvolv1.VerifyVolumeRequest); isVerify || isPaused.Load() {
				isPaused.Store(true)
				return blockUntilCancelled(ctx, request)
			}
			return answerStatus(ctx, request)
		})
		successorHandler := newMockAdminHandler(func(ctx context.Context, request any) (connect.AnyResponse, error) {
			if !isPaused.Load() {
				return answerUnavailable(ctx, request)
			}
			if _, isVerify := request.(*epochvolv1.VerifyVolumeRequest); isVerify {
				return connect.NewResponse(&epochvolv1.VerifyVolumeResponse{Sequence: 7}), nil
			}
			return answerStatus(ctx, request)
		})
		result, err := newMockAdminClient(t, time.Minute, pausingHandler, successorHandler).VerifyVolume(t.Context(), &epochvolv1.VerifyVolumeRequest{})
		if err != nil || result.GetSequence() != 7 {
			t.Fatalf("result=%v err=%v, expected the successor's answer", result, err)
		}
	})
}

func TestLongCallStopsAtRetryTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockAdminClient(t, time.Second, newMockAdminHandler(func(ctx context.Context, request any) (connect.AnyResponse, error) {
			if _, isPromotion := request.(*epochvolv1.PromoteVolumeRequest); isPromotion {
				return answerUnavailable(ctx, request)
			}
			return answerStatus(ctx, request)
		}))
		if _, err := c.PromoteVolume(t.Context(), &epochvolv1.PromoteVolumeRequest{}); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Fatalf("err=%v, expected unavailable", err)
		}
	})
}

func TestWaitUntilMovedOmitsDeletedVolume(t *testing.T) {
	c := newMockAdminClient(t, time.Minute, newMockAdminHandler(func(_ context.Context, request any) (connect.AnyResponse, error) {
		listing := request.(*epochvolv1.ListVolumesRequest)
		if slices.Contains(listing.GetNames(), "deleted") && !listing.GetOmitsUnknownNames() {
			return nil, connect.NewError(connect.CodeNotFound, errors.New("no such volume"))
		}
		return connect.NewResponse(&epochvolv1.ListVolumesResponse{Volumes: []*epochvolv1.Volume{{Name: "moved", IsServing: true}}}), nil
	}))
	names := []string{"deleted", "moved"}
	if volumes, err := c.WaitUntilMoved(t.Context(), names, nil); err != nil || len(volumes) != 1 || volumes[0].GetName() != "moved" {
		t.Fatalf("volumes=%v err=%v, expected only the volume moved", volumes, err)
	}
	if _, err := c.WaitUntilServing(t.Context(), names, nil); connect.CodeOf(err) != connect.CodeNotFound {
		t.Fatalf("err=%v, expected not_found", err)
	}
}

func TestCallThatReportsProgressIsNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delays := callDelays{hedge: initialAttemptTimeout, retry: minimumRetryDelay}
		var callCount atomic.Int32
		handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			callCount.Add(1)
			for startTime := time.Now(); time.Since(startTime) < delays.hedge*3/2; time.Sleep(20 * time.Millisecond) {
				writer.WriteHeader(http.StatusProcessing)
			}
			newMockAdminHandler(answerStatus).ServeHTTP(writer, request)
		})
		c := newMockAdminClient(t, time.Minute, handler, handler, handler)
		_, err := callHedgedWithDelays(t.Context(), c, delays, adminService.GetStatus, &epochvolv1.GetStatusRequest{})
		if err != nil || callCount.Load() != 1 {
			t.Fatalf("err=%v after %d calls, expected an answer to one call", err, callCount.Load())
		}
	})
}
