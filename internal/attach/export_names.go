package attach

import (
	"path/filepath"
	"strings"

	"github.com/epochvol/epochvol/internal/wire"
)

// acceptsEmptyName reports whether t.Address is a Unix socket whose file is called t.Name, with or
// without the suffix ".sock". At most one name qualifies for a path, so a client that reconnects
// with the empty export name cannot reach another target.
func (t Target) acceptsEmptyName() bool {
	path, isUnix := getSocketPath(t.Address)
	return isUnix && strings.TrimSuffix(filepath.Base(path), ".sock") == t.Name
}

// listSnapshotExportNames returns the export names that select the snapshot of target. The first
// has target.SnapshotID, so a later proxy at the same address refuses it for any other snapshot.
func listSnapshotExportNames(target Target, requiresID bool) []string {
	names := []string{wire.QualifySnapshotName(target.Name, target.SnapshotID)}
	if requiresID {
		return names
	}
	names = append(names, target.Name)
	if target.acceptsEmptyName() {
		names = append(names, "")
	}
	return names
}
