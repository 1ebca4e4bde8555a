package e2e_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/nbd"
)

// slowRoundTrip is that between regions. No write that waits for another region takes less.
const slowRoundTrip = 150 * time.Millisecond

// cuttableSocket loses all input, its end included, once isCut is set.
type cuttableSocket struct {
	net.Conn
	isCut   *atomic.Bool
	testEnd <-chan struct{}
}

func (s cuttableSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	if s.isCut.Load() {
		<-s.testEnd
	}
	return byteCount, err
}

// startCuttableHost attaches the volume, and returns once it answers flushes.
func (c *testCluster) startCuttableHost(name string) (cutOff func()) {
	t, isCut := c.t, new(atomic.Bool)
	held, err := c.openClient().AttachVolume(t.Context(), name, client.AttachOptions{IsTakeover: true})
	requireSuccess(t, err)
	connection, err := nbd.DialExport(t.Context(), c.getURI(name), nbd.DialOptions{
		SessionID: client.GenerateID(), AttachmentID: held.GetID(), AnswersFlushes: true,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			return cuttableSocket{socket, isCut, t.Context().Done()}, err
		},
	})
	requireSuccess(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	c.waitUntilFlushes(connection, false)
	return func() { isCut.Store(true) }
}

// countOwnerFlushes returns how many flushes the nodes of east have answered.
func (c *testCluster) countOwnerFlushes() float64 {
	return c.sumMetric("east", `epochvol_tenant_request_seconds_count{operation="flush",tenant=""}`)
}

func (c *testCluster) isFlushForwarded(connection *nbd.Client) bool {
	earlierCount := c.countOwnerFlushes()
	requireSuccess(c.t, connection.WriteData(c.t.Context(), buildExtent(1), 0))
	requireSuccess(c.t, connection.FlushWrites(c.t.Context()))
	return c.countOwnerFlushes() > earlierCount
}

func (c *testCluster) waitUntilFlushes(connection *nbd.Client, areForwarded bool) {
	c.t.Helper()
	waitUntil(c.t, "the expected process answers a flush", func() error {
		if actual := c.isFlushForwarded(connection); actual != areForwarded {
			return fmt.Errorf("isForwarded=%t, expected %t", actual, areForwarded)
		}
		return nil
	})
}

func (c *testCluster) measureWrite(connection *nbd.Client) time.Duration {
	startTime := time.Now()
	requireSuccess(c.t, connection.WriteData(c.t.Context(), buildExtent(2), 0))
	return time.Since(startTime)
}

func (c *testCluster) expectConfirmedWrites(connection *nbd.Client) {
	c.t.Helper()
	for range 3 {
		if actual := c.measureWrite(connection); actual < slowRoundTrip {
			c.t.Fatalf("a write took %s, expected at least the round trip of %s", actual, slowRoundTrip)
		}
	}
}

func (c *testCluster) waitForEarlyReply(connection *nbd.Client) {
	c.t.Helper()
	waitUntil(c.t, "a write is answered before its confirmation", func() error {
		if actual := c.measureWrite(connection); actual >= slowRoundTrip {
			return fmt.Errorf("a write took %s", actual)
		}
		return nil
	})
}

func TestSwitchToSynchronousModeBesideHostsThatAnswerFlushes(t *testing.T) {
	c := startRaceCheckedCluster(t, "--nodes-per-region", "1", "--rtt", "150ms,150ms,150ms")
	c.createVolume("db", "1GiB", "east", "--group", "shop")
	other := c.dialExport(c.createVolume("other", "1GiB", "east", "--group", "shop"))
	setMode := func(mode string) { c.runCommand("volume", "update", "db", "--mode", mode) }
	requireSuccess(t, other.FlushWrites(t.Context()))

	t.Log("an idle host")
	host := c.startAttachment("db")
	guest := c.dialExport(host.uri)
	c.waitUntilFlushes(guest, false)
	if !c.isFlushForwarded(other) {
		t.Error("the flush of a direct client did not reach the owner")
	}
	setMode("sync")
	c.waitForEarlyReply(other)
	if !c.isFlushForwarded(guest) {
		t.Error("the host answered a synchronous flush")
	}

	t.Log("a paused host, and a restart of the owner")
	setMode("async")
	c.waitUntilFlushes(guest, false)
	host.sendSignal(syscall.SIGSTOP)
	setMode("sync")
	c.expectConfirmedWrites(other)
	c.runLocal("kill", "east-1")
	c.runLocal("start", "east-1")
	c.waitForVolume("other", "served in a new epoch", func(v *volume) bool { return v.GetEpoch() > 1 && v.GetIsServing() })
	other = c.dialExport(c.getURI("other"))
	c.expectConfirmedWrites(other)
	host.sendSignal(syscall.SIGCONT)
	c.waitForEarlyReply(other)

	t.Log("a cut-off host, and its takeover")
	setMode("async")
	requireSuccess(t, other.FlushWrites(t.Context()))
	cutOff := c.startCuttableHost("db")
	cutOff()
	setMode("sync")
	c.expectConfirmedWrites(other)
	c.startAttachment("db", "--takeover")
	c.waitForEarlyReply(other)
}

func TestAttachedLoadKeepsItsPromisesThroughASwitchAndARegionLoss(t *testing.T) {
	c := startCluster(t)
	sets := buildEastVolumeSets()
	for index := range sets {
		sets[index].IsAttached = true
	}
	load := c.startLoad(sets...)
	c.runCommand("volume", "update", "east-async-1", "--mode", "sync")
	load.runPastLossWindow()
	load.killRegion("east")
	load.waitForFailover("east")
	load.stopAndCheck(append(failoverPromises, history.PromiseFencing)...)
	requireSuccess(t, load.Close())
	c.expectAttachmentCount("east-async-1", 0)
}
