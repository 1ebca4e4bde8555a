package transport

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/wan"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireSuccess(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureThroughput sends messages of 4 KiB buffers with at most 128 MiB undelivered. The CPU time
// covers both sides, and the emulated WAN if there is one.
func measureThroughput(b *testing.B, options fixtureOptions, maxStripeCount, messageBytes, randomPercent int) {
	window := make(chan struct{}, min(128<<20/messageBytes, 4096))
	options.onServerMessage = func(*Session, []byte) { <-window }
	f := createFixture(b, options)
	session := f.openSession(maxStripeCount)
	var messages [][][]byte
	for message := range slices.Chunk(createBlocks(64<<20, randomPercent), messageBytes) {
		messages = append(messages, slices.Collect(slices.Chunk(message, 4096)))
	}
	sendMessage := func(index int) {
		window <- struct{}{}
		sendEncoded(session.Session, messages[index%len(messages)], options.encoding)
	}
	// The warm-up opens the stripes and fills the window, so the loop runs at the rate of delivery.
	for index, startTime := 0, time.Now(); time.Since(startTime) < 500*time.Millisecond+15*options.link.RoundTrip; index++ {
		sendMessage(index)
	}
	b.SetBytes(int64(messageBytes))
	startCPUTime, startBytes := getProcessCPUTime(b), f.client.GetStatistics().CrossRegionSentBytes
	for index := 0; b.Loop(); index++ {
		sendMessage(index)
	}
	reportCosts(b, f, startCPUTime, startBytes, messageBytes)
}

func reportCosts(b *testing.B, f *fixture, startCPUTime time.Duration, startBytes uint64, messageBytes int) {
	totalBytes, statistics := float64(b.N*messageBytes), f.client.GetStatistics()
	b.ReportMetric(float64(getProcessCPUTime(b)-startCPUTime)/totalBytes*4096, "CPU-ns/4KiB")
	b.ReportMetric(float64(statistics.StripeCount), "stripes")
	if statistics.CrossRegionSentBytes > 0 {
		b.ReportMetric(float64(statistics.CrossRegionSentBytes-startBytes)/totalBytes, "wire-ratio")
	}
}

func BenchmarkSameRegion(b *testing.B) {
	for _, usesTLS := range []bool{false, true} {
		for _, messageBytes := range []int{4 << 10, 256 << 10} {
			b.Run(fmt.Sprintf("TLS=%t/bytes=%d", usesTLS, messageBytes), func(b *testing.B) {
				measureThroughput(b, fixtureOptions{usesTLS: usesTLS}, 2, messageBytes, 100)
			})
		}
	}
}

func BenchmarkCrossRegion(b *testing.B) {
	for _, lossPercent := range []float64{0, 0.5} {
		for _, maxStripeCount := range []int{1, 8, 32} {
			b.Run(fmt.Sprintf("loss=%v/stripes=%d", lossPercent, maxStripeCount), func(b *testing.B) {
				link := wan.Link{RoundTrip: 80 * time.Millisecond, LossPercent: lossPercent}
				options := fixtureOptions{usesTLS: true, isCrossRegion: true, link: link}
				measureThroughput(b, options, maxStripeCount, 256<<10, 100)
			})
		}
	}
}

func BenchmarkCompression(b *testing.B) {
	for _, link := range []wan.Link{{}, {RoundTrip: 80 * time.Millisecond, Bandwidth: 125e6}} {
		for _, randomPercent := range []int{50, 100} {
			for _, encoding := range []pool.Encoding{pool.EncodingNone, pool.EncodingFrames} {
				name := fmt.Sprintf("bandwidth=%d/random=%d/encoding=%d", link.Bandwidth, randomPercent, encoding)
				b.Run(name, func(b *testing.B) {
					options := fixtureOptions{usesTLS: true, isCrossRegion: true, encoding: encoding, link: link}
					measureThroughput(b, options, 32, 256<<10, randomPercent)
				})
			}
		}
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, usesTLS := range []bool{false, true} {
		b.Run(fmt.Sprintf("TLS=%t", usesTLS), func(b *testing.B) {
			request, reply := [][]byte{make([]byte, 64), make([]byte, 4096)}, [][]byte{make([]byte, 64)}
			opened := createFixture(b, fixtureOptions{usesTLS: usesTLS, onServerMessage: func(session *Session, _ []byte) { session.SendMessage(reply) }}).openSession(2)
			for b.Loop() {
				opened.SendMessage(request)
				<-opened.messages
			}
		})
	}
}
