package history

import (
	"testing"
	"time"
)

func TestFlushIsJudgedByTheModeOfItsTime(t *testing.T) {
	for _, isInitiallySynchronous := range []bool{false, true} {
		s := newScript(Volume{IsSynchronous: isInitiallySynchronous})
		s.observeOwnership("east", 1, 1).IsModeChanged = true
		s.main.writeSectors(1, 0, 1)
		s.main.addOperation(KindFlush, 0, 0)
		s.failOver(s.main, 0)
		result := checkHistories(t, s.encodeHistory(t, time.Now())).Promises[PromiseSynchronousDurability]
		if isViolated := result.ViolationCount > 0; isViolated == isInitiallySynchronous {
			t.Errorf("isInitiallySynchronous=%t: a flush that was lost after the change of the mode has the result %+v", isInitiallySynchronous, result)
		}
	}
}
