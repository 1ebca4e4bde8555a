package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestSharedCommitGrowsAfterDelayedCommits(t *testing.T) {
	n := startSharedNode(t)
	var now time.Duration
	for _, duration := range []time.Duration{3 * time.Millisecond, 25 * time.Millisecond, 15 * time.Millisecond} {
		now += duration
		n.commit.rate.RecordSample(maxSharedCommitBytes, duration, now)
	}
	n.submitWrites(n.addOwners("tenant", 4), 64, maxSmallWriteBytes)
	n.startNextCommit()
	if commitBytes := n.startNextCommit(); commitBytes < 2*maxSharedCommitBytes {
		t.Errorf("commitBytes=%d, expected at least %d", commitBytes, 2*maxSharedCommitBytes)
	}
}

func TestOnlyDeepQueueReachesMirrorDuringRunningCommit(t *testing.T) {
	n := startSharedNode(t)
	owners := n.addOwners("tenant", 2)
	shallow, deep := owners[0], owners[1]
	for _, o := range owners {
		o.mirror = newStream(o, &wire.Follower{Member: &wire.Member{Node: "mirror"}, Role: wire.Role_ROLE_MIRROR, Number: 2})
		o.mirror.isActive, o.mirror.isStarted = true, true
	}
	n.startNextCommit()
	n.submitWrites([]*owner{shallow}, minDeepQueueWriteCount-1, store.BlockSizeBytes)
	n.submitWrites([]*owner{deep}, minDeepQueueWriteCount+1, store.BlockSizeBytes)
	n.getPeer("mirror").sender.appendReadyEntries(n.batch.resetBatch(), sharedMirrorBatchBytes, 0)
	if shallow.mirror.position != 0 || deep.mirror.position != minDeepQueueWriteCount+1 {
		t.Errorf("the mirror has received %d and %d writes, expected 0 and %d",
			shallow.mirror.position, deep.mirror.position, minDeepQueueWriteCount+1)
	}
	if limit := deep.standby.getLimit(); limit != 0 {
		t.Errorf("the standby may receive sequence=%d, expected none before the commit", limit)
	}
}
