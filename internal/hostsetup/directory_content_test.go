package hostsetup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/security"
)

func TestDataDirectoryWithForeignContentIsRefused(t *testing.T) {
	node, controller := security.GetNodeIdentity("east-1"), security.GetControllerIdentity("east-controller")
	for _, test := range []struct {
		identity security.Identity
		// A path that ends with a slash is a directory.
		paths, expectedName string
	}{
		{node, "", ""},
		{node, "lost+found/#12 store/", ""},
		{node, "store/segment-0000001 store.corrupt.2/superblock disk-probe reserved-space", ""},
		{controller, "lost+found/ member/wal/0.wal member.replaced/ observations .observations.1", ""},
		{node, "store/superblock postgresql/PG_VERSION", "postgresql"},
		{node, ".profile", ".profile"},
		{node, "store/orders.db", "store"},
		{node, "disk-probe/notes", "disk-probe"},
		{node, "member/ observations", "member"},
		{node, "east-1/store/superblock", "east-1"},
		{controller, "member/wal/0.wal", "member"},
	} {
		directory := filepath.Join(t.TempDir(), "disk[1]")
		for path := range strings.FieldsSeq(test.paths) {
			parent, name := filepath.Split(directory + "/" + path)
			err := os.MkdirAll(parent, 0o700)
			if name != "" {
				err = errors.Join(err, os.WriteFile(parent+name, nil, 0o600))
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		err := checkDirectoryContents([]Unit{{Identity: test.identity, DataDirectory: directory}})
		namesEntry := strings.Contains(fmt.Sprint(err), fmt.Sprintf("such as %q", test.expectedName))
		if test.expectedName == "" && err != nil || test.expectedName != "" && !namesEntry {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}
