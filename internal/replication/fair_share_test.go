package replication

import (
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

const largeRequestBytes = 1 << 20

// sharedNode is an engine whose commits, batches and reads advance only when the test asks.
type sharedNode struct{ *Engine }

func startSharedNode(t *testing.T) sharedNode {
	opened, err := store.OpenStore(store.Options{
		Filesystem: vfs.NewMemory(), Directory: "/store", CapacityBytes: 1 << 30,
	})
	if err != nil {
		t.Fatal(err)
	}
	engine, err := NewEngine(Options{
		Loop: &stoppedLoop{}, Store: opened, Logger: slog.New(slog.DiscardHandler), NodeName: "owner",
	})
	if err != nil {
		t.Fatal(err)
	}
	standby := engine.getPeer("standby")
	standby.leaseExpiry, standby.space = math.MaxInt64, &wire.FollowerSpace{FreeBytes: 1 << 40}
	setUnlimitedRate(standby)
	return sharedNode{engine}
}

// setUnlimitedRate keeps the link to p from delaying any write's sequence.
func setUnlimitedRate(p *peer) {
	const sentBytes = 1 << 40
	p.sender.flow.RecordBatch(sentBytes, 0)
	p.sender.flow.RecordConfirmation(sentBytes, flow.Path{}, time.Millisecond)
}

func (n sharedNode) addOwners(tenant string, count int) (owners []*owner) {
	for range count {
		o := n.adoptRecord(&wire.GroupRecord{
			Id: uint64(len(n.groups) + 1), Tenant: tenant, Revision: 1,
			Epoch: 1, History: []*wire.EpochEntry{{Epoch: 1}}, Owner: &wire.Member{Node: "owner"},
			Volumes: []*wire.VolumeRecord{{Id: 1}}, LastVolumeId: 1,
			Followers: []*wire.Follower{
				{Member: &wire.Member{Node: "standby"}, Role: wire.Role_ROLE_STANDBY, Number: 1},
			},
		}).owner
		o.isForkConfirmed = true
		owners = append(owners, o)
	}
	return owners
}

func (n sharedNode) submitWrites(owners []*owner, writeCount, dataBytes int) {
	for _, o := range owners {
		h := &Handle{group: o.group, owner: o, volume: 1}
		for range writeCount {
			buffer := pool.AllocateBuffer(dataBytes)
			request := &blockio.Request{Length: uint32(dataBytes), Data: buffer.Data, Buffer: buffer}
			h.SubmitWrite(h.PrepareWrite(request, store.KindWrite))
		}
	}
	n.admitWrites(0)
}

// startNextCommit ends the running commit, and returns the owners' part of the next.
func (n sharedNode) startNextCommit() (commitBytes int) {
	n.commit.isRunning = false
	if n.admission.pacer.commitNumber != n.commit.startCount {
		n.endBulkPause() // The loop runs no timer.
	}
	n.admitWrites(0)
	commitBytes = n.commit.pendingBytes
	n.commit.resetForStart(0)
	for _, o := range n.owners {
		o.isAwaitingCommit = false
	}
	return commitBytes
}

func sumOwners(owners []*owner, getBytes func(*owner) uint64) (sumBytes uint64) {
	for _, o := range owners {
		sumBytes += getBytes(o)
	}
	return sumBytes
}

func expectEqualShares(t *testing.T, firstBytes, secondBytes uint64) {
	t.Helper()
	if min(firstBytes, secondBytes) <= max(firstBytes, secondBytes)*3/4 {
		t.Errorf("the shares are %d and %d bytes, expected about equal ones", firstBytes, secondBytes)
	}
}

func TestTenantsGetEqualSharesOfCommits(t *testing.T) {
	n := startSharedNode(t)
	single, many := n.addOwners("single", 1), n.addOwners("many", 16)
	n.submitWrites(many, 2, largeRequestBytes)
	n.submitWrites(single, 256, largeRequestBytes/16)
	for range 12 {
		n.startNextCommit()
	}
	getBytes := (*owner).getRetainedBytes
	expectEqualShares(t, sumOwners(single, getBytes), sumOwners(many, getBytes))
}

func TestSmallWriteSharesEverySecondCommitWithOneLargeWrite(t *testing.T) {
	for _, lightTenant := range []string{"light", "bulk"} {
		n := startSharedNode(t)
		light := n.addOwners(lightTenant, 1)
		n.submitWrites(n.addOwners("bulk", 16), 2, largeRequestBytes)
		for writeCount := range store.Sequence(20) {
			n.submitWrites(light, 1, store.BlockSizeBytes)
			commitBytes := n.startNextCommit()
			largeCount := 1 - int(writeCount%2)
			if light[0].appended != writeCount+1 || commitBytes/largeRequestBytes != largeCount {
				t.Fatalf("tenant=%s: appended=%d commitBytes=%d, expected %d and %d large writes",
					lightTenant, light[0].appended, commitBytes, writeCount+1, largeCount)
			}
		}
	}
}

func TestWriteAboveCommitLimitIsNotStarved(t *testing.T) {
	n := startSharedNode(t)
	n.startNextCommit()
	bulk := n.addOwners("bulk", 1)
	n.submitWrites(bulk, 1, 2*maxCommitBytes)
	light := n.addOwners("light", 1)
	n.submitWrites(light, 1, store.BlockSizeBytes)
	n.startNextCommit()
	n.submitWrites(light, 1, store.BlockSizeBytes)
	if n.startNextCommit(); bulk[0].appended != 1 || light[0].appended != 2 {
		t.Errorf("appended=%d and %d, expected all writes in two commits", bulk[0].appended, light[0].appended)
	}
}

func TestTenantsGetEqualSharesOfLink(t *testing.T) {
	n := startSharedNode(t)
	single, many := n.addOwners("single", 1), n.addOwners("many", 16)
	n.submitWrites(many, 16, minQuantumBytes)
	n.submitWrites(single, 256, minQuantumBytes)
	for n.admission.owners.GetItemCount() > 0 {
		n.startNextCommit()
	}
	for _, o := range n.owners {
		o.durable = o.appended
	}
	n.getPeer("standby").record = &wire.NodeRecord{Region: "west"}
	for b := n.batch.resetBatch(); b.weight < 2*largeRequestBytes; {
		n.getPeer("standby").sender.appendReadyEntries(b, b.weight+minBatchBytes, 0)
	}
	getSentBytes := func(o *owner) uint64 { return o.getEndBytes(o.standby.position) }
	expectEqualShares(t, sumOwners(single, getSentBytes), sumOwners(many, getSentBytes))
}

func TestTenantsGetEqualSharesOfReads(t *testing.T) {
	n := startSharedNode(t)
	startedBytes := map[string]uint64{}
	queueReads := func(tenant string, groupCount, readCount, dataBytes int) {
		for _, o := range n.addOwners(tenant, groupCount) {
			for range readCount {
				o.group.queueRead(dataBytes, func() { startedBytes[tenant] += uint64(dataBytes) })
			}
		}
	}
	queueReads("many", 16, 32, largeRequestBytes)
	queueReads("single", 1, 64, largeRequestBytes)
	if startedBytes["many"] != maxReadBytes {
		t.Errorf("%d bytes are running, expected %d", startedBytes["many"], maxReadBytes)
	}
	for range 120 {
		n.finishQueuedRead(largeRequestBytes)
	}
	expectEqualShares(t, startedBytes["single"], startedBytes["many"])

	queueReads("light", 1, 1, store.BlockSizeBytes)
	if n.finishQueuedRead(largeRequestBytes); startedBytes["light"] == 0 {
		t.Error("a small read waits for more than one large read")
	}
}

func TestOverdraftLeavesRoomForLightTenant(t *testing.T) {
	n := startSharedNode(t)
	n.waitForSpace(func() {}) // The owners' turn follows that of a peer.
	bulk, busy, light := n.addOwners("bulk", 1), n.addOwners("busy", 16), n.addOwners("light", 1)
	n.submitWrites(bulk, 1, largeRequestBytes)
	n.submitWrites(busy, 64, store.BlockSizeBytes)
	n.submitWrites(light, 32, store.BlockSizeBytes)
	for range 4 {
		n.startNextCommit()
	}
	if light[0].appended != 32 || bulk[0].appended != 0 || n.admission.retainedBytes > maxOverdraftBytes {
		t.Errorf("lightCount=%d bulkCount=%d retainedBytes=%d, expected 32, 0 and at most %d",
			light[0].appended, bulk[0].appended, n.admission.retainedBytes, maxOverdraftBytes)
	}
	n.pollSpace()
	if n.pollSpace(); bulk[0].appended != 1 {
		t.Error("the large write did not use the owners' turn")
	}
}

func TestMemoryLimitStopsOnlyHeavyGroups(t *testing.T) {
	n := startSharedNode(t)
	n.options.MaxRetainedBytes = 4 * largeRequestBytes
	bulk, light := n.addOwners("bulk", 1), n.addOwners("light", 1)
	n.submitWrites(bulk, 5, largeRequestBytes)
	for range 5 {
		n.startNextCommit()
	}
	n.submitWrites(light, 100, store.BlockSizeBytes)
	if n.startNextCommit(); bulk[0].appended != 4 || light[0].appended != 100 {
		t.Errorf("appended=%d and %d, expected 4 and 100", bulk[0].appended, light[0].appended)
	}
	n.admission.retainedBytes = 0
	if n.startNextCommit(); bulk[0].appended != 5 {
		t.Error("the heavy group still waits although the node has memory")
	}
}

func TestHeavyGroupTakesNoBudgetAheadOfOtherTenants(t *testing.T) {
	n := startSharedNode(t)
	commitWrites := func(tenant string, writeCount int) *stream {
		owners := n.addOwners(tenant, 1)
		n.submitWrites(owners, writeCount, largeRequestBytes)
		for range writeCount {
			n.startNextCommit()
		}
		owners[0].durable = owners[0].appended
		return owners[0].standby
	}
	bulk := commitWrites("bulk", 8)
	if bulk.mustAwaitTurn(1) {
		t.Error("a tenant that is alone must await its turn")
	}
	light := commitWrites("light", 1)
	if !bulk.mustAwaitTurn(1) || light.mustAwaitTurn(1) {
		t.Error("expected that only the heavy group must await its turn")
	}
	if bulk.position = 1; bulk.mustAwaitTurn(1) {
		t.Error("a write that was sent must await its turn")
	}
}
