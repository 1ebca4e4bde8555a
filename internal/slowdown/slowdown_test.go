package slowdown

import (
	"math"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochvol/epochvol/internal/config"
)

func TestDiskLimitQueuesOperationsAndHungDiskBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector, startTime := StartInjector(t.Context(), &config.Cluster{}, "east-1"), time.Now()
		injector.applySetting(Setting{DiskIOPS: 50})
		go injector.DelayCompletion(50, 0)
		synctest.Wait()
		injector.DelayCompletion(50, 0)
		if elapsed := time.Since(startTime); elapsed != 2*time.Second {
			t.Errorf("100 operations at 50 per second took %s", elapsed)
		}
		injector.applySetting(Setting{IsDiskHung: true})
		time.AfterFunc(time.Minute, func() { injector.applySetting(Setting{}) })
		injector.DelayCompletion(1, 0)
		if elapsed := time.Since(startTime); elapsed < time.Minute {
			t.Errorf("an operation on a hung disk finished after %s", elapsed)
		}
	})
}

func TestDelayQueueKeepsOrderWhenDelayEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector, startTime := StartInjector(t.Context(), &config.Cluster{}, "east-1"), time.Now()
		indexes := make(chan int, 2)
		injector.applySetting(Setting{Delay: time.Second})
		injector.Inbound.AddDelivery(func() { indexes <- 0 })
		injector.applySetting(Setting{})
		if !injector.Inbound.IsActive() {
			t.Error("a message can overtake a delayed one")
		}
		injector.Inbound.AddDelivery(func() { indexes <- 1 })
		actual := []int{<-indexes, <-indexes}
		if elapsed := time.Since(startTime); !slices.IsSorted(actual) || elapsed != time.Second {
			t.Errorf("delivered %v after %s, expected [0 1] after 1s", actual, elapsed)
		}
	})
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	if (Setting{CPUPercent: math.NaN()}).ValidateSetting() == nil {
		t.Error("a CPU share of NaN was accepted")
	}
	path := filepath.Join(t.TempDir(), fileName)
	for _, setting := range []Setting{{Delay: -1}, {CPUPercent: 101}, {CPUPeriod: 1}, {DiskFactor: 1e6}} {
		if err := (Settings{"east-1": setting}).SaveFile(path); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadSettings(path); err == nil {
			t.Errorf("%+v was accepted", setting)
		}
	}
}
