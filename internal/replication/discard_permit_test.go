package replication

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

// The compiler cannot keep another file of this package from bypassing the rule.
func TestOnlyOneFileCreatesPermitsAndDropsPrefixes(t *testing.T) {
	paths, _ := filepath.Glob("*.go")
	transferPaths, _ := filepath.Glob("transfer/*.go")
	for _, path := range append(paths, transferPaths...) {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, text := range []string{"discardPermit{", ".DropPrefix("} {
			isExpected := path == "discard_permit.go"
			if actual := bytes.Contains(source, []byte(text)); actual != isExpected {
				t.Errorf("%s contains %q: %t, expected %t", path, text, actual, isExpected)
			}
		}
	}
}

func TestAbandonedFetchIsDroppedOnlyUnderTheDiscardRule(t *testing.T) {
	for name, test := range map[string]struct {
		change     func(*testMirror)
		isExpected bool
	}{
		"plain witness": {func(*testMirror) {}, true},
		"sealed":        {func(m *testMirror) { m.metadata.SealedEpoch = m.record.Epoch }, false},
		"reference copy": {func(m *testMirror) {
			m.changeRecord(func(record *wire.GroupRecord) { record.ReferenceCopy = record.Followers[0].Member })
		}, false},
	} {
		m := startTestMirror(t)
		m.changeRecord(func(record *wire.GroupRecord) {
			record.Followers[0].Role, record.Followers[0].HoldsCopy = wire.Role_ROLE_WITNESS, false
		})
		m.beginRange(4)
		m.appendRecord(createTestWrite(5))
		m.raiseHorizon(5)
		test.change(m)
		position := m.engine.store.GetPosition()
		m.dropAbandonedFetch()
		if isDropped := m.engine.store.GetPosition() != position; isDropped != test.isExpected {
			t.Errorf("%s: isDropped=%t, expected %t", name, isDropped, test.isExpected)
		}
	}
}
