package replication

import (
	"testing"
	"time"
)

const testScrubPeriod = 14 * 24 * time.Hour

func TestScrubRateFollowsThePeriod(t *testing.T) {
	schedule := scrubSchedule{period: testScrubPeriod, minBytesPerSecond: 8 << 20}
	passDuration := schedule.getStepInterval(1<<20, 65<<40, false) * (65 << 20)
	if passDuration > testScrubPeriod || passDuration < testScrubPeriod/2 {
		t.Errorf("a pass of 65 TiB takes %s, expected most of %s", passDuration, testScrubPeriod)
	}
	if actual := schedule.getStepInterval(8<<20, 1<<30, false); actual != time.Second {
		t.Errorf("8 MiB of a small store take %s, expected 1s", actual)
	}
}

func TestScrubOfBusyNodeTakesMostOfThePeriod(t *testing.T) {
	schedule := scrubSchedule{period: testScrubPeriod, minBytesPerSecond: 8 << 20}
	for _, liveBytes := range []uint64{1 << 20, 8 << 30, 65 << 40} {
		passDuration := schedule.getStepInterval(1<<20, liveBytes, true) * time.Duration(liveBytes>>20)
		if passDuration > testScrubPeriod || passDuration < testScrubPeriod/2 {
			t.Errorf("a pass of liveBytes=%d takes %s, expected most of %s", liveBytes, passDuration, testScrubPeriod)
		}
	}
}

func TestScrubBeginsOncePerPeriodAndFinishesAnOverduePass(t *testing.T) {
	schedule, startTime := scrubSchedule{period: testScrubPeriod}, time.Unix(1e9, 0)
	lateTime := startTime.Add(testScrubPeriod + time.Second)
	requireState := func(now time.Time, isRunning, isOverdue bool, ratio float64) {
		t.Helper()
		schedule.beginPassIfDue(now)
		if schedule.isRunning() != isRunning || schedule.isOverdue(now) != isOverdue || schedule.getCompletedRatio(100) != ratio {
			t.Fatalf("schedule is %+v, expected isRunning=%t isOverdue=%t ratio=%g", schedule, isRunning, isOverdue, ratio)
		}
	}
	requireState(startTime.AddDate(1, 0, 0), true, false, 0) // The clock is wrong.
	schedule.ReadBytes = 25
	requireState(startTime, true, false, 0.25)
	requireState(lateTime, true, true, 0.25)
	schedule.IsComplete = true
	requireState(startTime.Add(time.Hour), false, false, 1)
	requireState(lateTime, true, false, 0)
}
