package replication

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestSharedCommitGrowsAfterDelayedCommitsExceptForBulkLoads(t *testing.T) {
	for dataBytes, isGrowthExpected := range map[int]bool{maxSmallWriteBytes: true, 2 * maxSmallWriteBytes: false} {
		n := startSharedNode(t)
		var now time.Duration
		for _, duration := range []time.Duration{3 * time.Millisecond, 25 * time.Millisecond, 15 * time.Millisecond} {
			now += duration
			n.commit.rate.RecordSample(maxSharedCommitBytes, duration, now)
		}
		n.submitWrites(n.addOwners("tenant", 4), 64, dataBytes)
		n.startNextCommit()
		if commitBytes := n.startNextCommit(); commitBytes > 2*maxSharedCommitBytes != isGrowthExpected {
			t.Errorf("dataBytes=%d: commitBytes=%d, isGrowthExpected=%t", dataBytes, commitBytes, isGrowthExpected)
		}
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

// The sizes are those of the database mix, in which one write in 140 is large.
func TestBacklogOfMixedWritesFillsEachCommit(t *testing.T) {
	const groupCount, depth, commitCount = 80, 32, 40
	n, random := startSharedNode(t), rand.New(rand.NewPCG(1, 1))
	owners := n.addOwners("tenant", groupCount)
	n.startNextCommit()
	var commitSizes []int
	for range commitCount {
		for _, o := range owners {
			for o.waitingWrites.count < depth {
				dataBytes := store.BlockSizeBytes << random.IntN(3)
				if random.IntN(140) == 0 {
					dataBytes = 128 << 10 << random.IntN(4)
				}
				n.submitWrites([]*owner{o}, 1, dataBytes)
			}
		}
		commitSizes = append(commitSizes, n.startNextCommit()>>10)
	}
	if slices.Min(commitSizes) < maxSharedCommitBytes/2>>10 {
		t.Errorf("the commits have %v KiB, expected each to be at least half full", commitSizes)
	}
}
