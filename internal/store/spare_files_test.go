package store

import "testing"

// Other files fill the filesystem at once, so that the capacity falls below the live bytes.
func TestSpareFilesTakeRecordsOnlyOnAFullFilesystem(t *testing.T) {
	f := newSizedFilesystem(1 << 30)
	s := openStore(t, makeTestOptions(f))
	block := writeUntilFull(t, s, 3000)
	pollUntilIdle(t, s)
	if s.CanFitInSpareFiles(BlockSizeBytes) {
		t.Fatal("CanFitInSpareFiles=true, although only the configured capacity limits the store")
	}
	f.sizeBytes = f.GetAllocatedBytes()
	pollUntilIdle(t, s)
	firstBlock := block
	for ; s.CanFitInSpareFiles(16 * BlockSizeBytes); block += 16 {
		foldRecord(s, KindWrite, block, 16)
		settleStore(t, s)
	}
	if block == firstBlock {
		t.Fatal("the spare files took no record")
	}
	requireDeletionFreesSpace(t, f, s)
}
