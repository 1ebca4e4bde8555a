package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestRelayStatusFromBeforeResetProvesNoRange(t *testing.T) {
	o := &owner{appended: 2, confirmed: 2}
	o.standby = &stream{owner: o, follower: &wire.Follower{Number: 1}, peer: &peer{sender: sender{flow: flow.NewLink()}}}
	status := &wire.RelayedGroup{StandbyNumber: 1, StandbyCompleteEnd: 2}
	o.relay.status = status
	if end := o.getRelayedRange().End; end != 2 {
		t.Fatalf("the relayed range ends at %d before the reset, expected 2", end)
	}
	o.standby.finishReset()
	o.relay.status = status // The witness sent it before the reset.
	if end := o.getRelayedRange().End; end != 0 {
		t.Errorf("the relayed range ends at %d after the reset, expected 0", end)
	}
}
