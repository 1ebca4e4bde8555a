package wan

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/config"
)

func TestProxyAcceptsOnlyTheClustersAddresses(t *testing.T) {
	f := startFixture(t, Link{})
	_, port, _ := net.SplitHostPort(f.target.Addr().String())
	for target, expectedCode := range map[string]int{
		f.target.Addr().String():            http.StatusOK,
		"West-Controller.invalid:" + port:   http.StatusOK,
		"west-1.invalid:" + port:            http.StatusForbidden,
		listenOnFreePort(t).Addr().String(): http.StatusForbidden,
	} {
		if code := f.readStatusCode(f.sendConnect("east", target)); code != expectedCode {
			t.Errorf("target %s: status is %d, expected %d", target, code, expectedCode)
		}
	}
}

func TestSetRoutesAdmitsAnAddedNode(t *testing.T) {
	f := startFixture(t, Link{})
	f.target = listenOnFreePort(t)
	f.server.SetRoutes(&config.Cluster{Nodes: []config.Node{{Name: "west-2", Region: "west", PeerAddress: f.target.Addr().String()}}})
	f.measureRoundTrip(f.openTunnel("east"))
}

func TestDelayAppliesToSetUpAndData(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	f := startFixture(t, Link{RoundTrip: roundTrip})
	startTime := time.Now()
	dialer, acceptor := f.openTunnel("east")
	durations := []time.Duration{time.Since(startTime), f.measureRoundTrip(dialer, acceptor)}

	f.target.Close()
	startTime = time.Now()
	if code := f.readStatusCode(f.sendConnect("east", f.target.Addr().String())); code != http.StatusBadGateway {
		t.Errorf("status of a closed port is %d, expected 502", code)
	}
	if durations = append(durations, time.Since(startTime)); slices.Min(durations) < roundTrip {
		t.Errorf("set-up, exchange and refusal took %v, expected at least %s each", durations, roundTrip)
	}
}

func TestStreamIsIntactThroughChangingConditions(t *testing.T) {
	f := startFixture(t, Link{})
	dialer, acceptor := f.openTunnel("east")
	expected := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(expected)
	go func() {
		for remaining := expected; len(remaining) > 0; {
			byteCount := min(len(remaining), 1+rand.IntN(1<<rand.IntN(20)))
			_, _ = dialer.Write(remaining[:byteCount]) // The comparison detects a failure.
			remaining = remaining[byteCount:]
		}
		_ = dialer.CloseWrite()
	}()
	var actual bytes.Buffer
	for _, link := range []Link{{RoundTrip: 20 * time.Millisecond, LossPercent: 2}, {Bandwidth: 30e6}, {RoundTrip: time.Millisecond}} {
		f.setLink(Link{IsPartitioned: true})
		f.setLink(link)
		_, err := io.CopyN(&actual, acceptor, 8<<20)
		f.requireSuccess(err)
	}
	if _, err := acceptor.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || !bytes.Equal(actual.Bytes(), expected) {
		t.Fatalf("the stream differs from what was sent, or ends with %v", err)
	}
	f.sendText(acceptor, "after the half-close")
	f.expectText(dialer, "after the half-close")
	acceptor.Close()
	f.waitUntil("the connection is released", func() bool { return f.getCounter().ConnectionCount == 0 })
	if counter := f.getCounter(); counter.DeliveredBytes != uint64(len(expected)) {
		t.Errorf("counter is %+v, expected %d bytes", counter, len(expected))
	}
}

func (f *fixture) expectSilence(sockets ...net.Conn) {
	f.Helper()
	for _, socket := range sockets {
		f.requireSuccess(socket.SetReadDeadline(time.Now().Add(300 * time.Millisecond)))
		if byteCount, err := socket.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			f.Fatalf("read %d bytes (error %v) during a partition, expected a timeout", byteCount, err)
		}
		f.requireSuccess(socket.SetReadDeadline(time.Now().Add(testTimeout)))
	}
}

func TestPartitionIsSilentAndConnectionsResume(t *testing.T) {
	f := startFixture(t, Link{})
	dialer, acceptor := f.openTunnel("east")
	closingDialer, closingAcceptor := f.openTunnel("east")
	resetDialer, resetAcceptor := f.openTunnel("east")
	f.setLink(Link{RoundTrip: 2 * time.Second})
	f.sendText(dialer, "in flight,")
	f.setLink(Link{IsPartitioned: true})
	f.sendText(dialer, "during")
	closingDialer.Close()
	f.requireSuccess(resetAcceptor.SetLinger(0))
	resetAcceptor.Close()
	pendingDialer := f.sendConnect("east", f.target.Addr().String())
	f.expectSilence(closingAcceptor, resetDialer, pendingDialer, acceptor)

	// The other link and traffic within a region are not affected.
	f.measureRoundTrip(f.openTunnel("north"))
	f.measureRoundTrip(f.openTunnel("west"))

	f.setLink(Link{})
	f.expectText(acceptor, "in flight,during")
	for _, socket := range []net.Conn{closingAcceptor, resetDialer} {
		if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("error after healing is %v, expected EOF", err)
		}
	}
	if code := f.readStatusCode(pendingDialer); code != http.StatusOK {
		t.Errorf("status after healing is %d, expected 200", code)
	}
}

func TestKilledSenderLosesUnsentBytes(t *testing.T) {
	const writtenBytes = 60000
	for name, test := range map[string]struct {
		link              Link
		maxDeliveredBytes int64
	}{
		"waiting for bandwidth": {Link{Bandwidth: 2000}, writtenBytes / 2},
		"partitioned":           {Link{IsPartitioned: true}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, Link{})
			dialer, acceptor := f.openTunnel("east")
			survivingDialer, survivingAcceptor := f.openTunnel("east")
			f.setLink(test.link)
			f.sendText(dialer, strings.Repeat("x", writtenBytes))
			f.sendText(survivingDialer, "kept")
			f.killSocket(dialer)
			f.setLink(Link{})
			if deliveredBytes, err := io.Copy(io.Discard, acceptor); err != nil || deliveredBytes > test.maxDeliveredBytes {
				t.Errorf("%d bytes arrived (error %v), expected at most %d", deliveredBytes, err, test.maxDeliveredBytes)
			}
			f.expectText(survivingAcceptor, "kept")
		})
	}
}

func TestSenderBlocksAndFailsWhenTheReceiverCloses(t *testing.T) {
	f := startFixture(t, Link{})
	dialer, acceptor := f.openTunnel("east")
	data := make([]byte, 128<<20)
	f.requireSuccess(dialer.SetWriteDeadline(time.Now().Add(500 * time.Millisecond)))
	if byteCount, err := dialer.Write(data); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("wrote %d bytes (error %v) to a receiver that does not read, expected a timeout", byteCount, err)
	}
	acceptor.Close()
	f.requireSuccess(dialer.SetWriteDeadline(time.Now().Add(testTimeout)))
	if _, err := dialer.Write(data); !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE) {
		t.Errorf("error is %v, expected a reset", err)
	}
	f.waitUntil("the connection is released", func() bool { return f.getCounter().ConnectionCount == 0 })
}

// startBulkStreams sends without pause on new connections, and counts the bytes that each receives.
func (f *fixture) startBulkStreams(streamCount int, link Link) []atomic.Int64 {
	receivedBytes := make([]atomic.Int64, streamCount)
	var workers sync.WaitGroup
	f.Cleanup(workers.Wait)
	start := make(chan struct{})
	defer close(start)
	for index := range streamCount {
		dialer, acceptor := f.openTunnel("east")
		workers.Go(func() {
			<-start
			for buffer, err := make([]byte, 256<<10), error(nil); err == nil; {
				_, err = dialer.Write(buffer)
			}
		})
		workers.Go(func() {
			for buffer, err := make([]byte, 256<<10), error(nil); err == nil; {
				var byteCount int
				byteCount, err = acceptor.Read(buffer)
				receivedBytes[index].Add(int64(byteCount))
			}
		})
	}
	f.setLink(link)
	return receivedBytes
}

func TestBandwidthIsBoundedAndSharedEqually(t *testing.T) {
	const bandwidth, totalBytes, streamCount = 4e6, 4e6, 8
	f := startFixture(t, Link{})
	startTime := time.Now()
	receivedBytes := f.startBulkStreams(streamCount, Link{RoundTrip: 20 * time.Millisecond, Bandwidth: bandwidth})
	f.waitUntil("the bytes have arrived", func() bool { return f.getCounter().DeliveredBytes >= totalBytes })
	if duration := time.Since(startTime); duration < time.Second-2*burstDuration {
		t.Errorf("one second of data took %s", duration)
	}
	for index := range receivedBytes {
		if actual := receivedBytes[index].Load(); actual < totalBytes/streamCount/2 {
			t.Errorf("stream %d received %d bytes, expected about %d", index, actual, int(totalBytes/streamCount))
		}
	}
}

func TestSmallMessageOvertakesBulkStreams(t *testing.T) {
	const streamCount = 40
	f := startFixture(t, Link{})
	dialer, acceptor := f.openTunnel("east")
	f.startBulkStreams(streamCount, Link{Bandwidth: 30000})
	f.waitUntil("the link is busy", func() bool { return f.getCounter().DeliveredBytes > 3*packetBytes })
	before := f.getCounter().DeliveredBytes
	f.measureRoundTrip(dialer, acceptor)
	if packetCount := (f.getCounter().DeliveredBytes - before) / packetBytes; packetCount >= streamCount/2 {
		t.Errorf("%d bulk packets passed during one exchange, expected far fewer than one for each of %d streams", packetCount, streamCount)
	}
}

func TestLossDelaysTheExpectedFractionOfChunks(t *testing.T) {
	const drawCount, roundTrip = 100000, 80 * time.Millisecond
	link := &Link{RoundTrip: roundTrip, LossPercent: 2}
	random := rand.New(rand.NewPCG(1, 2))
	for _, test := range []struct {
		packetCount                 int
		idleDuration, expectedDelay time.Duration
	}{
		{1, time.Second, roundTrip + minRetransmissionTimeout},
		{1, time.Millisecond, roundTrip},
		{20, time.Second, roundTrip},
	} {
		var delays []time.Duration
		for range drawCount {
			if delay := drawChunkDelay(link, test.packetCount*packetBytes, test.idleDuration, random.Float64); delay > 0 {
				delays = append(delays, delay)
			}
		}
		expectedCount := drawCount * (1 - math.Pow(0.98, float64(test.packetCount)))
		if math.Abs(float64(len(delays))/expectedCount-1) > 0.1 || slices.Min(delays) != test.expectedDelay {
			t.Errorf("%+v: %d chunks were delayed by at least %s, expected %.0f", test, len(delays), slices.Min(delays), expectedCount)
		}
	}
}

func TestSetLinksRejectsInvalidConditions(t *testing.T) {
	f := startFixture(t, Link{})
	regions := [2]string{"east", "west"}
	for _, link := range []Link{
		{Regions: [2]string{"east", "east"}}, {Regions: [2]string{"east", "south"}},
		{Regions: regions, RoundTrip: -1}, {Regions: regions, LossPercent: 101}, {Regions: regions, Bandwidth: 1},
	} {
		if err := f.client.SetLinks(t.Context(), []Link{{Regions: regions, IsPartitioned: true}, link}); err == nil {
			t.Errorf("link %+v was accepted", link)
		}
	}
	f.measureRoundTrip(f.openTunnel("east"))
}

// BenchmarkRelay includes the CPU time of the senders and receivers.
func BenchmarkRelay(b *testing.B) {
	for name, link := range map[string]Link{
		"unlimited": {RoundTrip: 60 * time.Millisecond},
		"100MB":     {RoundTrip: 60 * time.Millisecond, Bandwidth: 100e6},
		"2GB":       {RoundTrip: 60 * time.Millisecond, Bandwidth: 2e9},
	} {
		b.Run(name, func(b *testing.B) {
			f := startFixture(b, Link{})
			dialer, acceptor := f.openTunnel("east")
			f.startBulkStreams(200, link)
			time.Sleep(time.Second)
			var usage [2]syscall.Rusage
			f.requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage[0]))
			before := f.getCounter().DeliveredBytes
			for b.Loop() {
				f.measureRoundTrip(dialer, acceptor)
			}
			gigabytes := float64(f.getCounter().DeliveredBytes-before) / 1e9
			f.requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage[1]))
			cpuTime := time.Duration(usage[1].Utime.Nano() + usage[1].Stime.Nano() - usage[0].Utime.Nano() - usage[0].Stime.Nano())
			b.ReportMetric(gigabytes/b.Elapsed().Seconds(), "GB/s")
			b.ReportMetric(cpuTime.Seconds()/gigabytes, "CPU-s/GB")
		})
	}
}

func BenchmarkIdleRoundTrip(b *testing.B) {
	f := startFixture(b, Link{RoundTrip: 60 * time.Millisecond})
	dialer, acceptor := f.openTunnel("east")
	for b.Loop() {
		f.measureRoundTrip(dialer, acceptor)
	}
}
