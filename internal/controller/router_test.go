package controller

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	directLatency = 40 * time.Millisecond
	relayLatency  = 140 * time.Millisecond
)

// fakeTransport delays each attempt in virtual time. The node "failed" refuses connections,
// and only a relay reaches the node "cut".
type fakeTransport struct {
	isDirectCut, isRelayCut atomic.Bool
	relayCount              atomic.Int32
}

func (f *fakeTransport) waitForAnswer(ctx context.Context, isCut *atomic.Bool, latency time.Duration, address string) (*wire.NodeResponse, error) {
	if address == "slow" {
		latency += time.Minute
	}
	select {
	case <-time.After(latency):
	case <-ctx.Done():
	}
	if isCut.Load() {
		<-ctx.Done()
	} else if address == "failed" {
		return nil, errors.New("connection refused")
	}
	return &wire.NodeResponse{}, ctx.Err()
}

func (f *fakeTransport) callDirect(ctx context.Context, call *wire.RelayRequest) (*wire.NodeResponse, error) {
	if call.ControlAddress == "cut" {
		<-ctx.Done()
	}
	return f.waitForAnswer(ctx, &f.isDirectCut, directLatency, call.ControlAddress)
}

func (f *fakeTransport) callRelay(ctx context.Context, relayName string, call *wire.RelayRequest) (*wire.NodeResponse, error) {
	if f.relayCount.Add(1); relayName != "north-controller" {
		return nil, errors.New("unexpected relay " + relayName)
	}
	return f.waitForAnswer(ctx, &f.isRelayCut, relayLatency, call.ControlAddress)
}

func (f *fakeTransport) probeDirect(ctx context.Context, call *wire.RelayRequest) error {
	_, err := f.waitForAnswer(ctx, &f.isDirectCut, directLatency, call.ControlAddress)
	return err
}

// newTestRouter returns a function that calls a node in west from east, and returns the call's virtual duration.
func newTestRouter(t *testing.T) (*fakeTransport, func(address string) (time.Duration, error)) {
	cluster := &config.Cluster{Regions: []string{"east", "west", "north"}}
	for _, region := range cluster.Regions {
		cluster.Controllers = append(cluster.Controllers, config.Controller{Name: region + "-controller", Region: region})
	}
	transport := &fakeTransport{}
	router := newRouter(cluster, "east", transport, func(string) bool { return !transport.isRelayCut.Load() }, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { time.Sleep(directProbeTimeout) })
	return transport, func(address string) (time.Duration, error) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		startTime := time.Now()
		_, err := router.callNode(ctx, &wire.RelayRequest{Region: "west", ControlAddress: address})
		return time.Since(startTime), err
	}
}

func TestRouterRelaysOnlyWhileTheLinkIsCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, callNode := newTestRouter(t)
		checkDuration := func(expected time.Duration) {
			t.Helper()
			if actual, err := callNode("node"); err != nil || actual != expected {
				t.Fatalf("the call took %s with error %v, expected %s", actual, err, expected)
			}
		}
		checkDuration(directLatency)
		transport.isDirectCut.Store(true)
		checkDuration(routeSilenceTimeout + relayLatency)
		for range 20 {
			checkDuration(relayLatency)
		}
		transport.isDirectCut.Store(false)
		time.Sleep(directProbeInterval)
		checkDuration(relayLatency)
		checkDuration(directLatency)
	})
}

func TestRouterKeepsTheDirectRouteForSlowAndFailedNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, callNode := newTestRouter(t)
		slowResult := make(chan error, 1)
		go func() {
			_, err := callNode("slow")
			slowResult <- err
		}()
		for len(slowResult) == 0 {
			if _, err := callNode("node"); err != nil {
				t.Fatal(err)
			}
		}
		if err := <-slowResult; err != nil || transport.relayCount.Load() != 0 {
			t.Fatalf("the slow call returned %v after %d relayed calls, expected none", err, transport.relayCount.Load())
		}
		if _, err := callNode("failed"); err == nil {
			t.Fatal("the call to a failed node succeeded")
		}
		if actual, err := callNode("node"); err != nil || actual != directLatency {
			t.Fatalf("the next call took %s with error %v, expected %s", actual, err, directLatency)
		}
	})
}

func TestRouterRelaysThroughTheNodesRegionIfTheThirdIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &config.Cluster{Regions: []string{"north"}, Controllers: []config.Controller{
			{Name: "west-controller", Region: "west"}, {Name: "north-controller", Region: "north"},
		}}
		isReachable := func(name string) bool { return name != "west-controller" }
		router := newRouter(cluster, "east", &fakeTransport{}, isReachable, slog.New(slog.DiscardHandler))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := router.callNode(ctx, &wire.RelayRequest{Region: "north", ControlAddress: "cut"}); err != nil {
			t.Fatal(err)
		}
	})
}

func TestRouterRelaysToItsOwnRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &config.Cluster{Regions: []string{"east"}, Controllers: []config.Controller{
			{Name: "east-controller", Region: "east"}, {Name: "north-controller", Region: "north"},
		}}
		transport := &fakeTransport{}
		transport.isDirectCut.Store(true)
		router := newRouter(cluster, "east", transport, func(string) bool { return true }, slog.New(slog.DiscardHandler))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := router.callNode(ctx, &wire.RelayRequest{Region: "east", ControlAddress: "node"}); err != nil {
			t.Fatalf("the call failed with %v, expected an answer through north", err)
		}
	})
}

func TestRouterRelaysToOneNodeAmongAnsweringOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, callNode := newTestRouter(t)
		secondResult := make(chan error, 1)
		go func() {
			_, _ = callNode("cut")
			_, err := callNode("cut")
			secondResult <- err
		}()
		for len(secondResult) == 0 {
			if actual, err := callNode("node"); err != nil || actual != directLatency {
				t.Fatalf("the call to another node took %s with error %v, expected %s", actual, err, directLatency)
			}
		}
		checkError(t, <-secondResult)
	})
}

func TestRouterDoesNotWaitForAnUnreachableRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, callNode := newTestRouter(t)
		time.AfterFunc(2*directLatency, func() { transport.isRelayCut.Store(true) })
		if actual, err := callNode("failed"); err == nil || actual != routeCheckInterval {
			t.Fatalf("the call took %s with error %v, expected a failure after %s", actual, err, routeCheckInterval)
		}
	})
}
