package replication

import (
	"math"
	"testing"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func (n sharedNode) commitAdmittedWrites() {
	for n.admission.owners.GetItemCount() > 0 {
		n.startNextCommit()
	}
	for _, o := range n.owners {
		o.durable = o.appended
	}
}

func TestHeavyGroupsLeaveSpaceShareToLightGroup(t *testing.T) {
	n := startSharedNode(t)
	bulk, light := n.addOwners("bulk", 4), n.addOwners("light", 1)
	standby := n.getPeer("standby")
	standby.record, standby.hasContact = &wire.NodeRecord{Region: "west"}, true
	n.getPeer("other")
	standby.space.FreeBytes = uint64(len(n.peerList)) * 40 * largeRequestBytes
	n.submitWrites(bulk, 16, largeRequestBytes)
	n.commitAdmittedWrites()
	n.submitWrites(light, 100, store.BlockSizeBytes)
	n.commitAdmittedWrites()
	if !standby.isWithinSpaceShare() || light[0].appended != 100 || !bulk[0].standby.isHeavy() {
		t.Errorf("pendingBytes=%d lightCount=%d bulkCount=%d, expected at most 40 MiB, 100 and over 4",
			standby.getPendingBytes(), light[0].appended, bulk[0].appended)
	}
	sent := bulk[0].appended
	bulk[0].standby.position = sent
	bulk[0].resumeRequests()
	if n.commitAdmittedWrites(); bulk[0].appended == sent {
		t.Error("a group whose log was sent admits no write")
	}
}

func TestTenantHasOneShareOfRegion(t *testing.T) {
	n := startSharedNode(t)
	single, many := n.addOwners("single", 1), n.addOwners("many", 2)
	first, second := n.getPeer("standby"), n.getPeer("second")
	second.leaseExpiry, second.space = math.MaxInt64, first.space
	setUnlimitedRate(second)
	many[1].group.metadata.Record.Followers[0] = &wire.Follower{
		Member: &wire.Member{Node: "second"}, Role: wire.Role_ROLE_STANDBY, Number: 2,
	}
	many[1].applyRecord()
	first.record, second.record = &wire.NodeRecord{Region: "west"}, &wire.NodeRecord{Region: "west"}
	commitWrites := func(owners []*owner) {
		n.submitWrites(owners, 8, largeRequestBytes)
		n.commitAdmittedWrites()
		n.updateRegionShares()
	}
	if commitWrites(many); many[1].standby.mustAwaitTurn(1) {
		t.Error("a tenant that is alone must await its turn")
	}
	if commitWrites(single); !many[1].standby.mustAwaitTurn(1) {
		t.Error("a tenant takes the region's budget through a link of its own")
	}
	fractions := [...]float64{first.sender.regionShare.fraction, second.sender.regionShare.fraction}
	if expected := [...]float64{0.75, 0.25}; fractions != expected {
		t.Errorf("the links have the fractions %v, expected %v", fractions, expected)
	}
	for b := n.batch.resetBatch(); b.weight < 3*largeRequestBytes; {
		first.sender.appendReadyEntries(b, b.weight+minBatchBytes, 0)
	}
	getSentBytes := func(o *owner) uint64 {
		return o.getRetainedBytes() - o.standby.countUnsentBytes(o.appended)
	}
	expectEqualShares(t, getSentBytes(single[0]), 2*getSentBytes(many[0]))
}
