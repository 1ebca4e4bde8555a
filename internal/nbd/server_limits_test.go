package nbd_test

import (
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestHandshakeTimesOut(t *testing.T) {
	startFixture(t, nbd.ServerOptions{Limits: nbd.Limits{HandshakeTimeout: 500 * time.Millisecond}}).dialRaw(t).expectClose()
}

func TestConnectionLimits(t *testing.T) {
	for _, limits := range []nbd.Limits{{MaxConnectionCount: 1}, {MaxClientConnectionCount: 1}} {
		f := startFixture(t, nbd.ServerOptions{Limits: limits})
		first := f.dialExport(t, "disk", nbd.DialOptions{})
		if _, err := nbd.DialExport(t.Context(), f.GetURI("disk"), nbd.DialOptions{}); err == nil {
			t.Fatalf("limits=%+v: a second connection succeeded", limits)
		}
		nbdtest.RequireSuccess(t, first.Close())
		f.waitForConnectionCount(t, 0)
		f.dialExport(t, "disk", nbd.DialOptions{})
	}
}

func TestSlowClientsTimeOutAndIdleClientsDoNot(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{Limits: nbd.Limits{TransferTimeout: 700 * time.Millisecond, MaxServerBytes: 70 << 20}})
	idle := f.dialExport(t, "disk", nbd.DialOptions{})
	nbdtest.RequireSuccess(t, idle.WriteData(t.Context(), generateBytes(100000), 0))

	f.dialRawExport(t, "disk").sendFields(encodeRequest(0, 0, 0, 1)[:10])
	nonReader := f.dialRawExport(t, "disk")
	for range 8 {
		nonReader.sendFields(encodeRequest(0, 0, 0, nbd.MaxPayloadBytes))
	}
	for range 3 {
		slowWriter := f.dialRawExport(t, "disk")
		slowWriter.sendFields(encodeRequest(0, 1, 0, nbd.MaxPayloadBytes))
		go func(socket net.Conn) {
			for _, err := socket.Write([]byte{1}); err == nil; _, err = socket.Write([]byte{1}) {
				time.Sleep(20 * time.Millisecond)
			}
		}(slowWriter.socket)
	}
	f.waitForConnectionCount(t, 1)
	if _, sequence := f.volume.GetPosition(); sequence != 1 || f.GetPooledBytes() != 0 {
		t.Fatalf("sequence=%d pooledBytes=%d, expected 1 and 0", sequence, f.GetPooledBytes())
	}
	nbdtest.RequireSuccess(t, idle.FlushWrites(t.Context()))
}

func TestExhaustedPoolDoesNotBlockSmallRequests(t *testing.T) {
	const poolBytes = nbd.MaxPayloadBytes + 1024
	for _, limits := range []nbd.Limits{{MaxClientBytes: poolBytes}, {MaxServerBytes: poolBytes}} {
		f := startFixture(t, nbd.ServerOptions{Limits: limits})
		throttled := f.backend.AddVolume("throttled", nbdtest.NewVolume(volumeBytes))
		held := throttled.HoldRequests()
		data := make([]byte, nbd.MaxPayloadBytes)
		firstCompleted := submitWrites(f.dialExport(t, "throttled", nbd.DialOptions{}), 1, data)
		first := nbdtest.ReceiveValue(t, held)
		secondCompleted := submitWrites(f.dialExport(t, "throttled", nbd.DialOptions{}), 1, data)

		light := submitWrites(f.dialExport(t, "disk", nbd.DialOptions{}), 100, data[:128<<10])
		for range 100 {
			nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, light).Err)
		}
		if len(held) != 0 || f.GetPooledBytes() != poolBytes {
			t.Fatalf("limits=%+v: %d further requests were admitted, and pooledBytes=%d", limits, len(held), f.GetPooledBytes())
		}
		first.CompleteRequest(nil)
		nbdtest.ReceiveValue(t, held).CompleteRequest(nil)
		nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, firstCompleted).Err)
		nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, secondCompleted).Err)
	}
}

func TestHeavyConnectionsLeavePoolForLargeRequests(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{Limits: nbd.Limits{MaxClientBytes: 64 << 20}})
	held := f.backend.AddVolume("throttled", nbdtest.NewVolume(volumeBytes)).HoldRequests()
	data := make([]byte, 1<<20)
	for range 8 {
		submitWrites(f.dialExport(t, "throttled", nbd.DialOptions{}), 100, data)
	}
	nbdtest.WaitUntil(t, "the heavy connections reached their share", func() bool { return len(held) >= 24 })
	light := f.dialExport(t, "disk", nbd.DialOptions{})
	for range 20 {
		nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, submitWrites(light, 1, data)).Err)
	}
}

func TestRequestCountLimitAppliesBackpressure(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{Limits: nbd.Limits{MaxConnectionRequestCount: 4}})
	held := f.volume.HoldRequests()
	completed := submitWrites(f.dialExport(t, "disk", nbd.DialOptions{}), 50, []byte{1})
	for remainingCount := 50; remainingCount > 0; remainingCount-- {
		expectedCount := min(4, remainingCount)
		nbdtest.WaitUntil(t, "the limit was reached", func() bool { return len(held) >= expectedCount })
		if len(held) != expectedCount {
			t.Fatalf("%d requests are in flight, expected %d", len(held), expectedCount)
		}
		(<-held).CompleteRequest(nil)
		nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, completed).Err)
	}
}

func TestIdleConnectionMemory(t *testing.T) {
	measureBytes := func() int64 {
		var statistics runtime.MemStats
		// The second collection empties the buffer pools.
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc + statistics.StackInuse)
	}
	const connectionCount = 400
	f := startFixture(t, nbd.ServerOptions{})
	initialBytes := measureBytes()
	for range connectionCount {
		client := f.dialRawExport(t, "disk")
		client.sendFields(encodeRequest(0, 1, 0, 100000), make([]byte, 100000), encodeRequest(0, 0, 0, 100000))
		client.receiveBytes(2*16 + 100000)
	}
	actual := (measureBytes() - initialBytes) / connectionCount
	t.Logf("%d bytes per idle connection", actual)
	if actual > 64<<10 {
		t.Fatalf("an idle connection takes %d bytes, expected at most 64 KiB", actual)
	}
}
