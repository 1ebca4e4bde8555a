package knownissue

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyTheIssuesOwnErrorIsExpected(t *testing.T) {
	for checkError, expected := range map[error]bool{
		errors.New("write 7: no space left"): false, errors.New("sector 0 holds write 0"): true, nil: true,
	} {
		recorder := &failureRecorder{TB: t}
		if ExpectFailure(recorder, "title", checkError, "no space left"); recorder.hasFailed != expected {
			t.Errorf("checkError=%v: hasFailed=%t, expected %t", checkError, recorder.hasFailed, expected)
		}
	}
}
