package loadgen

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// actionsPerPacer is the rate that one pacer sustains while it mostly sleeps.
	actionsPerPacer = 50_000
	maxPacerSleep   = 20 * time.Millisecond
)

// startPacers starts independent Poisson processes whose sum is the open-loop load.
func (r *Run) startPacers() {
	cumulativeRates := make([]float64, len(r.volumes))
	var totalRate float64
	for index, v := range r.volumes {
		totalRate += v.actionRate
		cumulativeRates[index] = totalRate
	}
	pacerCount := min(int(math.Ceil(totalRate*r.options.BurstFactor/actionsPerPacer)), runtime.GOMAXPROCS(0))
	for index := range pacerCount {
		random := rand.New(rand.NewPCG(r.options.Seed, math.MaxUint64-uint64(index)))
		r.pacers.Go(func() { r.paceActions(random, cumulativeRates, totalRate/float64(pacerCount)) })
	}
}

// paceActions sleeps in nanosleep, because the runtime's timers have a granularity of 1 ms in an
// idle process. The kernel's timer slack of 50 µs batches the actions and bounds the wakeups.
func (r *Run) paceActions(random *rand.Rand, cumulativeRates []float64, actionRate float64) {
	burstStart := r.loadStartTime + r.options.Warmup + r.options.BurstStart
	drawNextTime := func(previous time.Duration) time.Duration {
		rate := actionRate
		if previous >= burstStart && previous < burstStart+r.options.BurstDuration {
			rate *= r.options.BurstFactor
		}
		return previous + time.Duration(min(random.ExpFloat64()/rate, math.MaxInt32)*float64(time.Second))
	}
	for intendedTime := drawNextTime(r.loadStartTime); r.isLoadRunning.Load(); {
		now := r.getTime()
		if now < intendedTime {
			duration := unix.NsecToTimespec(int64(min(intendedTime-now, maxPacerSleep)))
			// An interrupted sleep is resumed by the loop.
			_ = unix.Nanosleep(&duration, nil)
			continue
		}
		// The variate is in (0, total], so a volume without a rate is never selected.
		index, _ := slices.BinarySearch(cumulativeRates, (1-random.Float64())*cumulativeRates[len(cumulativeRates)-1])
		v := r.volumes[index]
		v.meter.addSchedulingDelay(now - intendedTime)
		v.offerAction(intendedTime, now)
		intendedTime = drawNextTime(intendedTime)
	}
}
