package clock

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/config"
)

func startEmulatedClock(t *testing.T, settings Settings) (clock *Clock, path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "clocks.json")
	if err := settings.SaveFile(path); err != nil {
		t.Fatal(err)
	}
	clock, err := StartClock(t.Context(), &config.Cluster{Emulation: &config.Emulation{ClockFile: path}}, "east-1")
	if err != nil {
		t.Fatal(err)
	}
	return clock, path
}

func TestRateScalesBothTimes(t *testing.T) {
	clock, _ := startEmulatedClock(t, Settings{"east-1": {Rate: 0.5}, "east-2": {Rate: 3}})
	outerStart := time.Now()
	monotonicStart, wallStart := clock.GetMonotonicTime(), clock.GetWallTime()
	const sleepDuration = 100 * time.Millisecond
	time.Sleep(sleepDuration)
	durations := []time.Duration{clock.GetMonotonicTime() - monotonicStart, clock.GetWallTime().Sub(wallStart)}
	outerDuration := time.Since(outerStart)
	// Wall time combines two readings, between which the thread can be descheduled.
	tolerance := outerDuration - sleepDuration + time.Millisecond
	for _, duration := range durations {
		if (duration - sleepDuration/2).Abs() > tolerance {
			t.Errorf("the clock advanced by %s in %s, expected half", duration, outerDuration)
		}
	}
}

func TestOffsetMovesOnlyWallTime(t *testing.T) {
	clock, path := startEmulatedClock(t, Settings{})
	if err := (Settings{"east-1": {Offset: -time.Hour, Rate: 1}}).SaveFile(path); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(10 * time.Second); time.Since(clock.GetWallTime()) < 59*time.Minute; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the clock did not follow the file")
		}
	}
	before, actual, after := readBootTime(), clock.GetMonotonicTime(), readBootTime()
	if actual < before || actual > after {
		t.Errorf("monotonic time is %s, expected %s to %s", actual, before, after)
	}
}

func TestMonotonicTimeNeverDecreasesWhileTheRateChanges(t *testing.T) {
	clock, _ := startEmulatedClock(t, Settings{})
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			var previous time.Duration
			for index := range 20000 {
				clock.applySetting(Setting{Rate: []float64{minRate, maxRate}[index%2]})
				now := clock.GetMonotonicTime()
				if now < previous {
					t.Errorf("monotonic time went from %s to %s", previous, now)
					return
				}
				previous = now
			}
		})
	}
	readers.Wait()
}

func TestBootTimeIncludesASuspensionAtOnce(t *testing.T) {
	// This is the calibration of a process whose machine has since been suspended for an hour.
	var source bootClock
	source.readTime()
	outdated := *source.calibration.Load()
	outdated.bootOffset -= time.Hour
	outdated.wallOffset -= time.Hour
	outdated.expiryTime += time.Hour
	source.calibration.Store(&outdated)
	if difference := readKernelBootTime() - source.readTime(); difference.Abs() > time.Minute {
		t.Errorf("the time is %s behind CLOCK_BOOTTIME", difference)
	}
}

func TestLoadSettingsRejectsInvalidFiles(t *testing.T) {
	for _, content := range []string{`{`, `{"version":2}`, `{"version":1,"processes":{"east-1":{"rate":0}}}`} {
		path := filepath.Join(t.TempDir(), "clocks.json")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if settings, err := LoadSettings(path); err == nil {
			t.Errorf("%s loaded as %v, expected an error", content, settings)
		}
	}
}

func BenchmarkSystemCall(b *testing.B) {
	for b.Loop() {
		readKernelBootTime()
	}
}

func BenchmarkGetMonotonicTime(b *testing.B) {
	clock := &Clock{}
	for b.Loop() {
		clock.GetMonotonicTime()
	}
}
