package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

// An old owner may have merged the writes on both sides of a forced fork, and then discards its copy.
func TestAbsentOldOwnerProvesNoCopyAfterForcedPromotion(t *testing.T) {
	o := startSharedNode(t).addOwners("", 1)[0]
	record := o.group.metadata.Record
	oldOwner := record.Followers[0].Member
	oldOwner.Region, o.confirmed = "east", 5
	record.Reports = []*wire.FailoverReport{{OldOwner: oldOwner, Fork: 5, MinOwnerEnd: 5}}
	o.engine.getPeer(oldOwner.Node).record = &wire.NodeRecord{StoreId: oldOwner.StoreId}
	o.standby.hasConfirmation = false
	if !o.isRemoteCopyProven() {
		t.Error("the old owner's copy does not count after an ordinary failover")
	}
	record.Reports[0].VoidGuarantees = []string{"confirmed writes may be lost"}
	if o.isRemoteCopyProven() {
		t.Error("the old owner's copy counts after a forced promotion")
	}
}
