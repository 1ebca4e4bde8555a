package coordinator

import (
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestStatusWarnsOfTooLittleIndexMemory(t *testing.T) {
	for limitBytes, expectsWarning := range map[uint64]bool{0: false, 1 << 20: true, 128 << 20: false} {
		n := &node{record: &wire.NodeRecord{Name: "east-1"}}
		n.status = &wire.NodeStatus{
			LiveBytes: 512 << 30, MirrorCopyBytes: 512 << 30, IndexMemoryLimitBytes: limitBytes,
		}
		warnings := strings.Join(n.listIndexMemoryWarnings(), "\n")
		if strings.Contains(warnings, "index_memory to at least 256 MiB") != expectsWarning {
			t.Errorf("limitBytes=%d gives %q, but expectsWarning=%t", limitBytes, warnings, expectsWarning)
		}
	}
}
