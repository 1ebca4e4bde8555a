package store

import (
	"fmt"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/test/knownissue"
)

// No maintenance step runs before the crash, so the log mark covers only the first commit.
func TestDamageAfterTheLastLogMarkIsALoss(t *testing.T) {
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
	var err error
	if end := getEnd(s, 1); end < commitCount && !s.HasLostData() {
		err = fmt.Errorf("end=%d after %d durable commits, expected HasLostData", end, commitCount)
	}
	knownissue.ExpectFailure(t, "Damage to the last commits before a crash looks like a torn write", err)
}
