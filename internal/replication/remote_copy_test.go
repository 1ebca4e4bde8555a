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

// The standby has confirmed an empty replica, and no remote store has lost data.
func TestCopyOfUnheardFullWitnessCounts(t *testing.T) {
	o := startSharedNode(t).addOwners("", 1)[0]
	record := o.appliedRecord
	record.RemoteCopies, record.IsRemotePrefixWhole, o.confirmed = 2, true, 5
	o.standby.peer.record = &wire.NodeRecord{StoreId: o.standby.storeID}
	o.standby.hasConfirmation, o.standby.rangeBounds, o.standby.end = true, []uint64{0, 0, 5, 5}, 5
	if actual := o.getProtection(0); actual != wire.Protection_PROTECTION_DEGRADED {
		t.Errorf("the protection is %s, expected PROTECTION_DEGRADED", actual)
	}
}
