package attach

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func openTestJournal(t testing.TB) *journalFile {
	identity := client.SavedJournal{Volume: "db", ClientID: 7}
	file, err := createJournalFile(filepath.Join(t.TempDir(), journalFileSuffix), identity, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(file.unmapRing)
	return file
}

func createTestWrite(sequence uint64) client.LostWrite {
	return client.LostWrite{Epoch: 3, Sequence: sequence, Offset: sequence * 4096, Length: 512, Time: time.Unix(0, int64(sequence)).UTC()}
}

// expectJournal requires the writes from firstSequence to lastSequence.
func expectJournal(t *testing.T, file *journalFile, firstSequence, lastSequence uint64) {
	t.Helper()
	journal, err := loadJournalFile(file.path)
	nbdtest.RequireSuccess(t, err)
	var expected []client.LostWrite
	for sequence := firstSequence; sequence <= lastSequence; sequence++ {
		expected = append(expected, createTestWrite(sequence))
	}
	if !slices.Equal(journal.Writes, expected) || journal.NewestDiscarded.Sequence != firstSequence-1 || journal.ClientID != 7 {
		t.Fatalf("the file has %+v, expected the sequences %d to %d", journal, firstSequence, lastSequence)
	}
}

func TestJournalFileFollowsWritesAndConfirmations(t *testing.T) {
	file, random := openTestJournal(t), rand.New(rand.NewPCG(1, 2))
	var confirmedSequence, lastSequence uint64
	for range 200 {
		for range random.IntN(1 << random.IntN(12)) {
			lastSequence++
			file.AddWrite(createTestWrite(lastSequence))
		}
		expectJournal(t, file, confirmedSequence+1, lastSequence)
		confirmedSequence += random.Uint64N(lastSequence - confirmedSequence + 1)
		file.KeepNewestWrites(int(lastSequence - confirmedSequence))
		expectJournal(t, file, confirmedSequence+1, lastSequence)
	}
	file.AddWrite(createTestWrite(lastSequence + 1))
	file.KeepNewestWrites(0)
	if limit := uint64(journalShrinkFactor * minJournalCapacity); file.ring.capacity >= limit {
		t.Errorf("an empty ring has capacity=%d, expected under %d", file.ring.capacity, limit)
	}
}

func TestJournalFileThatCannotGrowKeepsNewestWrites(t *testing.T) {
	const writeCount = 3 * minJournalCapacity
	file := openTestJournal(t)
	nbdtest.RequireSuccess(t, os.MkdirAll(file.path+".new/obstacle", 0o700))
	for index := range uint64(writeCount) {
		file.AddWrite(createTestWrite(index + 1))
	}
	file.KeepNewestWrites(writeCount - 1)
	expectJournal(t, file, writeCount-minJournalCapacity+1, writeCount)
}

func TestTruncatedJournalFileIsRefused(t *testing.T) {
	content, path := openTestJournal(t).ring.content, filepath.Join(t.TempDir(), "truncated")
	for _, sizeBytes := range []int{0, int(journalHeaderBytes), len(content) / 2, len(content) - 1} {
		nbdtest.RequireSuccess(t, os.WriteFile(path, content[:sizeBytes], 0o600))
		if _, err := loadJournalFile(path); err == nil {
			t.Errorf("a file with %d of %d bytes was accepted", sizeBytes, len(content))
		}
	}
}

// Run this with TMPDIR=/dev/shm. Each confirmation leaves the ring empty, so it shrinks and grows again.
func BenchmarkJournalFile(b *testing.B) {
	const writesPerConfirmation = 200_000
	file := openTestJournal(b)
	for sequence := uint64(1); b.Loop(); sequence++ {
		if file.AddWrite(createTestWrite(sequence)); sequence%writesPerConfirmation == 0 {
			file.KeepNewestWrites(0)
		}
	}
}
