package store

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
)

// describeStore lists every state, snapshot, digest and archive that the store's API returns. It also
// compiles at commit d70e919, which wrote the description in testdata/format-1.zip.
func describeStore(t testing.TB, s *Store) string {
	t.Helper()
	var text strings.Builder
	for _, group := range s.ListGroups() {
		state := s.GetReplica(group)
		fmt.Fprintf(&text, "group=%d ranges=%v horizon=%d pins=%v metadata=%q\n",
			group, state.Ranges, state.Horizon, state.Pins, state.Metadata)
		for _, at := range append(state.Pins, getEnd(s, group)) {
			data, err := s.ReadBlocks(group, 1, 0, 3000/uint64(group*group), at)
			requireNoError(t, err)
			var sum, blockCount uint64
			for digest := (Digest{Next: Cursor{Volume: 1}}); !digest.IsDone; {
				digest, err = s.ComputeDigest(group, at, digest.Next, false)
				requireNoError(t, err)
				sum, blockCount = sum+digest.Sum, blockCount+digest.BlockCount
			}
			fmt.Fprintf(&text, "  at=%d data=%08x digest=%016x blockCount=%d\n", at, ComputeChecksum(data), sum, blockCount)
		}
		for _, archive := range state.Archives {
			records, err := s.ReadArchive(group, archive.Epoch, 0, 1<<30)
			requireNoError(t, err)
			for _, record := range records {
				fmt.Fprintf(&text, "  archive=%d sequence=%d offset=%d data=%x\n",
					archive.Epoch, record.Sequence, record.Offset, sha256.Sum256(record.Data))
			}
		}
	}
	return text.String()
}
