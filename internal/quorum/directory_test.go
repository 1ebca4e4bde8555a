package quorum

import (
	"os"
	"strings"
	"testing"
)

// The directory may hold the only other copy of the log, so it is expendable only while the others have a leader.
func TestCorruptObservationsAdviseToCheckTheQuorumFirst(t *testing.T) {
	directory := dataDirectory{path: t.TempDir()}
	if err := os.WriteFile(directory.getObservationPath(), []byte("corrupt"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := directory.loadObservations(); err == nil || !strings.Contains(err.Error(), "quorum status") {
		t.Errorf("error is %v, expected the advice to run `quorum status` first", err)
	}
}
