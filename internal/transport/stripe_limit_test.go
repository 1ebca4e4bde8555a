package transport

import (
	"io"
	"net"
	"testing"
	"time"
)

// limitEachStripe puts a proxy before the server that forwards about 1 MB/s of each connection.
func (f *fixture) limitEachStripe(t *testing.T) {
	t.Helper()
	const stepBytes, stepTime = 20_000, 20 * time.Millisecond
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireSuccess(t, err)
	t.Cleanup(func() { listener.Close() })
	serverAddress := f.destination.Address
	f.destination.Address = listener.Addr().String()
	forwardBytes := func(client *net.TCPConn) {
		defer client.Close()
		server, err := net.Dial("tcp", serverAddress)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(client, server) }()
		for err = client.SetReadBuffer(64 << 10); err == nil; time.Sleep(stepTime) {
			_, err = io.CopyN(server, client, stepBytes)
		}
	}
	go func() {
		for {
			client, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			go forwardBytes(client)
		}
	}()
}

func TestStripesGrowWhileTheyRaiseThroughput(t *testing.T) {
	f := createFixture(t, fixtureOptions{isCrossRegion: true, onServerMessage: func(*Session, []byte) {}})
	f.limitEachStripe(t)
	const maxStripeCount = 32
	sender, message := f.openSession(maxStripeCount), [][]byte{createBlocks(1<<20, 100)}
	for range 500 {
		sender.SendMessage(message)
	}
	waitUntil(t, "all stripes are open", func() bool {
		return f.client.GetStatistics().StripeCount == maxStripeCount
	})
}

func TestStripeLimitEndsNearWhatThePathNeeds(t *testing.T) {
	const stripeRate = 1e6
	for pathRate, expectedLimit := range map[float64]int{2e6: 4, 4e6: 4, 12e6: 16, 24e6: 32} {
		var limiter stripeLimiter
		var rate float64
		now, minLimit := time.Now(), MaxStripeCount
		for step := range 1200 {
			now = now.Add(100 * time.Millisecond)
			rate = min(stripeRate*float64(limiter.getLimit(rate)), pathRate)
			limiter.updateLimit(rate, true, now)
			if step > 600 {
				minLimit = min(minLimit, limiter.getLimit(rate))
			}
		}
		if rate != pathRate || minLimit != expectedLimit {
			t.Errorf("rate=%g limit=%d, expected %g and %d", rate, minLimit, pathRate, expectedLimit)
		}
	}
}
