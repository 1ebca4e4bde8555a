package coordinator

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

// The node has registered on a full filesystem, and has its configured capacity again.
func TestProvisioningWarningUsesThePresentCapacity(t *testing.T) {
	n := &node{record: &wire.NodeRecord{Region: "east", CapacityBytes: 1 << 20}}
	n.status = &wire.NodeStatus{CapacityBytes: 1 << 40}
	c := &Coordinator{}
	c.nodeList = []*node{n}
	if warnings := c.listProvisioningWarnings("east", 1<<30); len(warnings) > 0 {
		t.Errorf("warnings=%q, expected none", warnings)
	}
}
