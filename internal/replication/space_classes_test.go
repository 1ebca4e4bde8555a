package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/replication/transfer"
)

func TestPausedBackfillResumesOnlyWhenAReplyFits(t *testing.T) {
	e, usage := startTestMirror(t).engine, capacity.Usage{UsableBytes: 1 << 30}
	e.allocator = capacity.NewAllocator(func() capacity.Usage { return usage })
	const replyBytes = transfer.BackfillCommitBytes
	for _, step := range []struct{ freeBytes, expectedBytes uint64 }{
		{4096, 4096}, {0, 0}, {replyBytes - 1, 0}, {replyBytes, replyBytes},
	} {
		usage.LiveBytes = usage.GetLimitBytes(capacity.ClassRemoteCopy) - step.freeBytes
		if actual := e.updateBackfillSpace(capacity.ClassRemoteCopy); actual != step.expectedBytes {
			t.Errorf("a backfill may add %d of %d free bytes, expected %d", actual, step.freeBytes, step.expectedBytes)
		}
	}
}
