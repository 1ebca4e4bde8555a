package loadgen

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func buildOptions(t *testing.T, cluster *mockCluster, sets ...VolumeSet) Options {
	for index := range sets {
		sets[index].WorkingSetBytes = uint64(max(sets[index].Count, 1)) * 2 * extentBytes
	}
	return Options{Cluster: cluster.config, Sets: sets, HistoryPath: filepath.Join(t.TempDir(), "history")}
}

func startLoad(t *testing.T, options Options) *Run {
	t.Helper()
	run, err := StartRun(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := run.Close(); err != nil {
			t.Error(err)
		}
	})
	return run
}

func waitUntilAllVolumes(t *testing.T, run *Run, description string, isSatisfied func(VolumeStatistics) bool) {
	t.Helper()
	nbdtest.WaitUntil(t, description, func() bool {
		return !slices.ContainsFunc(run.GetVolumeStatistics(), func(statistics VolumeStatistics) bool { return !isSatisfied(statistics) })
	})
}

func waitForCommits(t *testing.T, run *Run) {
	t.Helper()
	run.ResetVolumeStatistics()
	waitUntilAllVolumes(t, run, "every volume commits", func(statistics VolumeStatistics) bool { return statistics.CommitCount >= 30 })
}

// stopAndCheck expects a run without errors or violations, with at least one case of each of promises.
func stopAndCheck(t *testing.T, run *Run, promises ...history.Promise) (*Result, *history.Result) {
	t.Helper()
	result, err := run.StopLoad(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	checkResult, err := run.CheckHistory()
	if err != nil {
		t.Fatal(err)
	}
	for _, promise := range promises {
		if checkResult.Promises[promise].CaseCount == 0 {
			t.Errorf("the history has no case of %s", checkResult.Promises[promise].Name)
		}
	}
	return result, checkResult
}

func TestBenchmarkMeasuresAndDeletesItsVolumes(t *testing.T) {
	cluster := startMockCluster(t)
	options := buildOptions(t, cluster, VolumeSet{Count: 6, Rate: 2000, Skew: 0.8, ConnectionCount: 2})
	options.Warmup = 100 * time.Millisecond
	result, err := RunBenchmark(t.Context(), options, 1200*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	server := result.Server
	if result.BlocksPerSecond == 0 || result.Commit.Count == 0 || result.Flush.Count == 0 || result.Read.Count == 0 || len(result.Timeline) == 0 || result.Recovery.Count != 0 {
		t.Errorf("result is %+v, expected writes, commits, reads, a timeline and no recovery", result)
	}
	if result.Lag.Max < 250 || result.Lag.Max > 253 || server.ProcessCount != 3 || server.AnsweredCount != 1 {
		t.Errorf("lag=%+v server=%+v, expected 250 ms from 1 of 3 processes", result.Lag, server)
	}
	if ratio := server.WANBytesPerBlock / server.DiskBytesPerBlock; !isInRange(ratio, 1.499, 1.501) || server.CoreCount*result.Seconds > 500 {
		t.Errorf("server=%+v, expected the counters' increases only, in the mock's ratio 3:2", server)
	}
	if names := cluster.listVolumeNames(); len(names) != 0 {
		t.Errorf("volumes %v remain", names)
	}
}

func TestWorkloadsReuseKeptVolumes(t *testing.T) {
	cluster := startMockCluster(t)
	for index, workload := range Workloads {
		options := buildOptions(t, cluster, VolumeSet{Count: 2, FirstIndex: 7, Workload: workload, Depth: 4, ConnectionCount: 2})
		options.Keep, options.Prefill = index == 0, index == 0
		run := startLoad(t, options)
		waitUntilAllVolumes(t, run, string(workload), func(statistics VolumeStatistics) bool {
			return statistics.WrittenBytes+statistics.ReadBytes > extentBytes
		})
		stopAndCheck(t, run, history.PromiseNoStaleRead)
		if err := run.Close(); err != nil {
			t.Fatal(err)
		}
	}
	if names := cluster.listVolumeNames(); !slices.Equal(names, []string{"bench-7", "bench-8"}) {
		t.Errorf("volumes are %v, expected bench-7 and bench-8", names)
	}
	_, err := StartRun(t.Context(), buildOptions(t, cluster, VolumeSet{FirstIndex: 7, Mode: "sync"}))
	if err == nil || !strings.Contains(err.Error(), "bench-7 exists") {
		t.Errorf("error for a volume of another mode is %v", err)
	}
}

func TestRunResendsWithinAGeneration(t *testing.T) {
	cluster := startMockCluster(t)
	run := startLoad(t, buildOptions(t, cluster, VolumeSet{Count: 2, Region: "east", Depth: 8, ConnectionCount: 2}))
	// The mock does not implement the replacement of connections, so it drops requests instead of racing with the resend.
	for range 3 {
		waitForCommits(t, run)
		cluster.changeVolumes(func(v *mockVolume) {
			var once sync.Once
			v.disk.SetInterceptor(func(request *nbd.Request) {
				once.Do(func() {
					duplicate := *request
					duplicate.OnComplete = func(*nbd.Request) {}
					v.disk.ExecuteRequest(&duplicate)
				})
				request.CompleteRequest(nbd.ErrDisconnected)
			})
		})
		waitUntilAllVolumes(t, run, "every volume is disconnected", func(statistics VolumeStatistics) bool { return !statistics.IsWritable })
		cluster.changeVolumes(func(v *mockVolume) { v.disk.SetInterceptor(nil) })
		waitUntilAllVolumes(t, run, "every volume recovers", func(statistics VolumeStatistics) bool { return statistics.RecoveryCount > 0 })
	}
	if result, _ := stopAndCheck(t, run, history.PromiseNoStaleRead); result.Recovery.Count < 6 {
		t.Errorf("recovery count is %d, expected at least 6", result.Recovery.Count)
	}
}

func runThroughFailover(t *testing.T, mode string, forkError uint64) *Run {
	cluster := startMockCluster(t)
	run := startLoad(t, buildOptions(t, cluster, VolumeSet{Count: 3, Region: "east", Mode: mode, Rate: 3000, ConnectionCount: 2}))
	waitForCommits(t, run)
	cluster.stopShipping()
	waitForCommits(t, run)
	run.NoteFault("east")
	cluster.failOver(forkError)
	if err := run.WaitUntilWritable(t.Context()); err != nil {
		t.Fatal(err)
	}
	waitUntilAllVolumes(t, run, "every volume recovers", func(statistics VolumeStatistics) bool {
		return statistics.Generation == 2 && statistics.RecoveryCount == 1 && statistics.LongestStall > 0
	})
	waitForCommits(t, run)
	return run
}

func TestRunFollowsAFailoverFromASilentOwner(t *testing.T) {
	result, checkResult := stopAndCheck(t, runThroughFailover(t, "async", 0), history.PromiseFencing, history.PromiseExactPrefix,
		history.PromiseLossReport, history.PromiseOutdatedExport, history.PromiseResynchronization)
	if result.Recovery.Count != 3 || result.OpenReportCount != 0 || checkResult.FailoverCount != 3 || checkResult.LostWriteCount == 0 {
		t.Errorf("recoveries=%d openReports=%d failovers=%d lostWrites=%d, expected 3, 0, 3 and some",
			result.Recovery.Count, result.OpenReportCount, checkResult.FailoverCount, checkResult.LostWriteCount)
	}
}

func TestHistoryRevealsAFalseForkAndALostSynchronousFlush(t *testing.T) {
	run := runThroughFailover(t, "sync", 5)
	if _, err := run.StopLoad(t.Context()); err != nil {
		t.Fatal(err)
	}
	checkResult, err := run.CheckHistory()
	if !errors.Is(err, history.ErrViolation) {
		t.Fatalf("error is %v, expected a violation", err)
	}
	for _, promise := range []history.Promise{history.PromiseExactPrefix, history.PromiseLossReport, history.PromiseSynchronousDurability} {
		if checkResult.Promises[promise].ViolationCount == 0 {
			t.Errorf("%s has no violation", checkResult.Promises[promise].Name)
		}
	}
}

func TestRunFailsOnAWrongReadOrAnErrorReply(t *testing.T) {
	for expected, intercept := range map[string]func(*nbdtest.Volume, *nbd.Request){
		"corrupt data": func(disk *nbdtest.Volume, request *nbd.Request) {
			request.Data = slices.Clone(request.Data)
			request.Data[100] ^= 1
			disk.ExecuteRequest(request)
		},
		"wrong read": func(disk *nbdtest.Volume, request *nbd.Request) {
			request.Command = nbd.CommandTrim
			disk.ExecuteRequest(request)
		},
		"no space left":      func(_ *nbdtest.Volume, request *nbd.Request) { request.CompleteRequest(nbd.ErrNoSpace) },
		"input/output error": func(_ *nbdtest.Volume, request *nbd.Request) { request.CompleteRequest(nbd.ErrIO) },
	} {
		t.Run(expected, func(t *testing.T) {
			cluster := startMockCluster(t)
			run := startLoad(t, buildOptions(t, cluster, VolumeSet{Rate: 2000}))
			cluster.changeVolumes(func(v *mockVolume) {
				v.disk.SetInterceptor(func(request *nbd.Request) {
					if request.Command == nbd.CommandWrite {
						intercept(v.disk, request)
					} else {
						v.disk.ExecuteRequest(request)
					}
				})
			})
			nbdtest.WaitUntil(t, "the run has an error", func() bool { return run.GetError() != nil })
			if result, err := run.StopLoad(t.Context()); err == nil || !strings.Contains(err.Error(), expected) || result.ErrorCount == 0 {
				t.Errorf("error is %v with errorCount=%d, expected %q", err, result.ErrorCount, expected)
			}
		})
	}
}

func TestRefusalBeforeADisconnectIsNotAnError(t *testing.T) {
	cluster := startMockCluster(t)
	run := startLoad(t, buildOptions(t, cluster, VolumeSet{Region: "east", Workload: WorkloadCommit, Depth: 1}))
	cluster.changeVolumes(func(v *mockVolume) {
		v.disk.SetInterceptor(func(request *nbd.Request) {
			if request.Command == nbd.CommandFlush {
				v.disk.ExecuteRequest(request)
				return
			}
			v.disk.SetInterceptor(func(next *nbd.Request) {
				v.disk.SetInterceptor(nil)
				next.CompleteRequest(nbd.ErrDisconnected)
			})
			request.CompleteRequest(nbd.ErrNotPermitted)
		})
	})
	waitUntilAllVolumes(t, run, "the volume recovers", func(statistics VolumeStatistics) bool { return statistics.RecoveryCount == 1 })
	if result, _ := stopAndCheck(t, run, history.PromiseRefusedWrites); result.RefusalCount != 1 {
		t.Errorf("refusal count is %d, expected 1", result.RefusalCount)
	}
}

func TestBacklogIsBoundedAndLatencyCountsFromTheIntendedTime(t *testing.T) {
	cluster := startMockCluster(t)
	run := startLoad(t, buildOptions(t, cluster, VolumeSet{Workload: WorkloadCommit, Rate: 200}))
	held := make(chan *nbd.Request, maxDepth)
	cluster.changeVolumes(func(v *mockVolume) { v.disk.SetInterceptor(func(request *nbd.Request) { held <- request }) })
	waitUntilAllVolumes(t, run, "actions are skipped", func(statistics VolumeStatistics) bool { return statistics.SkippedCount > 0 })
	stall := run.GetVolumeStatistics()[0].LongestStall
	if expected := int(200 * pipelineDuration.Seconds()); len(held) != expected {
		t.Errorf("%d requests are in flight, expected %d", len(held), expected)
	}
	cluster.changeVolumes(func(v *mockVolume) {
		v.disk.SetInterceptor(nil)
		for len(held) > 0 {
			v.disk.ExecuteRequest(<-held)
		}
	})
	waitUntilAllVolumes(t, run, "the backlog drains", func(statistics VolumeStatistics) bool { return statistics.CommitCount > 450 })
	result, _ := stopAndCheck(t, run)
	// Most commits waited in the backlog, where a closed loop would not have measured them.
	if stall < time.Second || result.LongestStallSeconds < stall.Seconds() || result.Commit.P50 < 100 {
		t.Errorf("stall=%s longestStall=%.3fs commit=%+v, expected all to reflect the full backlog", stall, result.LongestStallSeconds, result.Commit)
	}
}

func TestStopReadsSnapshotsAndResizedVolumes(t *testing.T) {
	cluster := startMockCluster(t)
	run := startLoad(t, buildOptions(t, cluster, VolumeSet{Region: "east", Rate: 2000}))
	waitForCommits(t, run)
	cluster.changeVolumes(func(v *mockVolume) {
		_, sequence := cluster.backends["east"].AddVolume("bench-1+s", v.disk.CloneVolume()).GetPosition()
		cluster.snapshots = []*epochvolv1.Snapshot{{
			Name: "s", Volume: "bench-1", Sequence: sequence, SizeBytes: DefaultSizeBytes, Uri: cluster.servers["east"].GetURI("bench-1+s"), IsReady: true,
		}}
		v.listing.SizeBytes *= 2
		v.disk.SetInfo(nbd.ExportInfo{SizeBytes: v.listing.GetSizeBytes()})
	})
	waitForCommits(t, run)
	stopAndCheck(t, run, history.PromiseSnapshot, history.PromiseResize)
}

func TestLoadBeginsAtTheStartTime(t *testing.T) {
	options := buildOptions(t, startMockCluster(t), VolumeSet{Rate: 100})
	options.StartTime = time.Now().Add(-time.Second)
	if _, err := StartRun(t.Context(), options); err == nil || !strings.Contains(err.Error(), "after the start time") {
		t.Fatalf("StartRun returned %v, expected a refusal of the past start time", err)
	}
	options.StartTime = time.Now().Add(5 * time.Second)
	result, _ := stopAndCheck(t, startLoad(t, options))
	if result.StartTime.Before(options.StartTime) {
		t.Errorf("the load started at %s, expected at or after %s", result.StartTime, options.StartTime)
	}
}

func TestMaxDepthLeavesFurtherActionsInTheBacklog(t *testing.T) {
	set := &VolumeSet{MaxDepth: 32}
	v := &volume{set: set, actionRate: 10_000, backlog: []time.Duration{time.Second}}
	v.setLimits(1)
	if backlog := v.getStatistics(3 * time.Second).Backlog; v.pipelineDepth != 32 || backlog != 2*time.Second {
		t.Errorf("pipelineDepth=%d Backlog=%s, expected 32 and 2s", v.pipelineDepth, backlog)
	}
}
