package node

import (
	"os"
	"path/filepath"
)

// A stopped node keeps the space of its run marker in another file, so that it can start on a
// filesystem that has filled meanwhile. Errors are ignored, since a start reports its own.
const (
	markerSpaceFileName = "reserved-space"
	markerSpaceBytes    = 4 << 10
)

func (d *dataDirectory) reserveMarkerSpace() {
	_ = os.WriteFile(filepath.Join(d.path, markerSpaceFileName), make([]byte, markerSpaceBytes), 0o600)
}

func (d *dataDirectory) releaseMarkerSpace() {
	_ = os.Remove(filepath.Join(d.path, markerSpaceFileName))
}
