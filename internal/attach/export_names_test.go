package attach

import (
	"slices"
	"testing"
)

func TestAtMostOneTargetAcceptsEmptyNameAtAnAddress(t *testing.T) {
	for address, expectedName := range map[string]string{
		"/run/db": "db", "unix:db.sock": "db", "/run/db.sock.sock": "db.sock", "/run/db+daily.sock": "db+daily",
		"/run/db/disk.sock": "", "/run/db.socket": "", "127.0.0.1:10809": "",
	} {
		for _, name := range []string{"db", "db.sock", "db+daily"} {
			if actual := (Target{Name: name, Address: address}).acceptsEmptyName(); actual != (name == expectedName) {
				t.Errorf("name=%s address=%s: acceptsEmptyName=%t, expected %t", name, address, actual, !actual)
			}
		}
	}
}

func TestOnlySnapshotOfEarlierReleaseHasExportNamesWithoutID(t *testing.T) {
	for _, test := range []struct {
		address    string
		requiresID bool
		expected   []string
	}{
		{"/run/db+daily.sock", true, []string{"db+daily@1f"}},
		{"/run/db+daily.sock", false, []string{"db+daily@1f", "db+daily", ""}},
		{"/run/db.sock", false, []string{"db+daily@1f", "db+daily"}},
	} {
		target := Target{Name: "db+daily", Address: test.address, SnapshotID: 0x1f}
		if actual := listSnapshotExportNames(target, test.requiresID); !slices.Equal(actual, test.expected) {
			t.Errorf("address=%s requiresID=%t: got %q, expected %q", test.address, test.requiresID, actual, test.expected)
		}
	}
}
