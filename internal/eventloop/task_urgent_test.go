package eventloop

import (
	"context"
	"testing"
)

func TestUrgentTaskAndItsParallelTasksResumeAheadOfABacklog(t *testing.T) {
	const backlogCount = 10 * maxStepCallbackCount
	for _, isUrgent := range []bool{false, true} {
		loop, finishedCount, actual := NewRunner(nil), 0, 0
		ctx, cancel := context.WithCancel(t.Context())
		var wakeTask func()
		NewScheduler(loop).SpawnTask(func(task *Task) {
			task.SetUrgent(isUrgent)
			task.RunParallel(1, 1, func(task *Task, _ int) { task.AwaitCallback(func(wake func()) { wakeTask = wake }) })
			actual = finishedCount
			cancel()
		})
		for range backlogCount {
			loop.PostCallback(func() { finishedCount++ })
		}
		wakeTask()
		loop.RunCallbacks(ctx)
		if hasOvertaken := actual < backlogCount; hasOvertaken != isUrgent {
			t.Errorf("isUrgent=%t: the task ended after %d of %d callbacks", isUrgent, actual, backlogCount)
		}
	}
}
