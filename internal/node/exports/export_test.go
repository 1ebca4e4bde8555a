package exports

import (
	"context"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
)

func TestStalledLoopIsNamedAsStage(t *testing.T) {
	export := &Export{loop: eventloop.NewRunner(nil)}
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if stage := export.FindStage(ctx, &nbd.Request{}, nbd.CommandRead); stage != "event_loop" {
		t.Errorf("stage is %s, expected event_loop", stage)
	}
}
