package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/blockio"
)

func TestStageFollowsWrite(t *testing.T) {
	o, request := &owner{engine: &Engine{}, mirror: &stream{}}, &blockio.Request{}
	for _, step := range []struct {
		expectedStage string
		advanceWrite  func()
	}{
		{"unknown", func() {}},
		{"store_space", func() {
			o.waitingWrites.pushBack(&write{request: request})
			o.engine.admission.isWaitingForSpace = true
		}},
		{"commit_queue", func() {
			o.log.pushBack(logEntry{request: o.waitingWrites.popFront().request, times: writeTimes{durableTime: 1}})
			o.appended = 1
		}},
		{"disk_commit", func() { o.committing = 1 }},
		{"mirror_window", func() { o.durable = 1 }},
		{"mirror", func() { o.mirror.position = 1 }},
		{"event_loop", func() { o.mirror.end = 1 }},
		{"loss_window", func() { o.lastThrottleTime = 1 }},
		{"remote_confirmation", func() { o.getEntry(1).needsConfirmation = true }},
		{"standby_pace", func() { o.confirmed = 1 }},
	} {
		step.advanceWrite()
		if stage := o.findStage(request); stage != step.expectedStage {
			t.Errorf("stage is %s, expected %s", stage, step.expectedStage)
		}
	}
}
