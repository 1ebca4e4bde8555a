package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A follower of 77829a80 refuses the kind.
func TestNoRecordProvisionsBeforeFormatVersion5(t *testing.T) {
	o := startSharedNode(t).addOwners("tenant", 1)[0]
	h := &Handle{group: o.group, owner: o, volume: 1}
	for version, expected := range map[uint32]bool{4: false, 5: true} {
		o.engine.identity = &wire.NodeMetadata{FormatVersion: version}
		w := h.PrepareWrite(&blockio.Request{Length: 1 << 20}, store.KindProvision).write
		if o.finishRecord(w, 0); (w.record.Kind == store.KindProvision) != expected {
			t.Errorf("in format version %d the kind is %d, expected KindProvision=%t", version, w.record.Kind, expected)
		}
	}
}
