package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/client"
)

func TestErrorOfAbandonedClonePromisesNoContinuation(t *testing.T) {
	for cause, expectsContinuation := range map[error]bool{errCloneAbandoned: false, context.DeadlineExceeded: true} {
		err := (&application{}).waitWithProgress(t.Context(), 0, "wait until served",
			func(context.Context, client.ProgressFunc) error { return cause })
		if !errors.Is(err, cause) || strings.Contains(err.Error(), "the cluster continues") != expectsContinuation {
			t.Errorf("the error is %q, expected cause=%q and expectsContinuation=%t", err, cause, expectsContinuation)
		}
	}
}
