package eventloop

import "testing"

func TestStepRunsPostedCallbacksUpToItsLimit(t *testing.T) {
	runner := NewRunner(&manualLoop{})
	callCount := 0
	var postAgain func()
	postAgain = func() {
		callCount++
		runner.PostCallback(postAgain)
	}
	runner.PostCallback(postAgain)
	runner.runStep()
	if callCount != maxStepCallbackCount {
		t.Errorf("callCount=%d, expected %d", callCount, maxStepCallbackCount)
	}
}

func TestUrgentCallbackWaitsForAtMostOneStep(t *testing.T) {
	for _, queuedCount := range []int{0, 5, 10 * maxStepCallbackCount} {
		r := NewRunner(nil)
		finishedCount, precedingCount := 0, -1
		r.PostCallback(func() { r.PostUrgent(func() { precedingCount = finishedCount }) })
		for range queuedCount {
			r.PostCallback(func() { finishedCount++ })
		}
		r.runStep()
		if expected := min(queuedCount, maxStepCallbackCount-1); precedingCount != expected {
			t.Errorf("queuedCount=%d: precedingCount=%d, expected %d", queuedCount, precedingCount, expected)
		}
	}
}

func TestUrgentCallbackThatRepeatsItselfStarvesNoOther(t *testing.T) {
	const queuedCount, stepCount = 10 * maxStepCallbackCount, 11
	r := NewRunner(nil)
	finishedCount := 0
	var repeatCallback func()
	repeatCallback = func() { r.PostUrgent(repeatCallback) }
	repeatCallback()
	for range queuedCount {
		r.PostCallback(func() { finishedCount++ })
	}
	for range stepCount {
		r.runStep()
	}
	if finishedCount != queuedCount || len(r.queue) > 1 {
		t.Errorf("finishedCount=%d queueLength=%d, expected %d and at most one marker", finishedCount, len(r.queue), queuedCount)
	}
}
