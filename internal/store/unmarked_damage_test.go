package store

import (
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

// No maintenance step runs before the crash.
func TestDamageToTheLastCommitsIsALoss(t *testing.T) {
	const commitCount, blockCount = 4, 64
	const recordBytes = blockCount * BlockSizeBytes
	filesystem := vfs.NewMemory()
	options := Options{Filesystem: filesystem, Directory: testDirectory, CapacityBytes: 8 << 30}
	s := openStore(t, options)
	for range commitCount {
		appendRecord(s, 1, KindWrite, 0, blockCount)
		commitStore(t, s)
	}
	// The damage starts within the second commit, and covers all later ones.
	zeros := vfs.AllocateBuffer(commitCount * recordBytes)
	requireNoError(t, s.log.writer.Segment.WriteRange(zeros, 2*recordBytes, len(zeros)))
	options.Filesystem = filesystem.Clone()
	s = openStore(t, options)
	if end := getEnd(s, 1); end < commitCount && !s.HasLostData() {
		t.Errorf("end=%d after %d durable commits, expected HasLostData", end, commitCount)
	}
}

func TestDamageToTheLastStartedCommitIsNoTornWrite(t *testing.T) {
	for blockIndex, name := range []string{"header", "data"} {
		t.Run(name, func(t *testing.T) {
			s, filesystem := openDeferringStore(t)
			offset := s.log.writer.Offset + uint64(blockIndex)*BlockSizeBytes
			appendRecord(s, 1, KindWrite, 0, 1)
			isDurable := false
			s.StartCommit(func(_ Position, err error) { isDurable = err == nil })
			filesystem.completeWrites()
			if !isDurable {
				t.Fatal("the commit has not completed")
			}
			requireNoError(t, s.log.writer.Segment.WriteRange(vfs.AllocateBuffer(BlockSizeBytes), offset, BlockSizeBytes))
			requireNoError(t, s.log.writer.Segment.SyncData())
			options := s.options
			options.Filesystem = filesystem.CloneAfterCrash(0, 0)
			s = openStore(t, options)
			// A record with a valid header stays, and its block is repaired from another replica.
			isLost := name == "header"
			if end := getEnd(s, 1); s.HasLostData() != isLost || (end == 0) != isLost {
				t.Errorf("end=%d and HasLostData=%t, expected isLost=%t", end, s.HasLostData(), isLost)
			}
		})
	}
}
