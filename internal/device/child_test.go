package device

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// The operation's path does not exist, so the child must have left its control group before it.
func TestChildLeavesItsControlGroupFirst(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "cgroup.procs")
	t.Setenv(childCgroupVariable, directory)
	for _, programName := range slices.Collect(maps.Keys(childPrograms)) {
		nbdtest.RequireSuccess(t, os.WriteFile(path, nil, 0o600))
		child, err := startChild(programName, filepath.Join(directory, "absent"))
		nbdtest.RequireSuccess(t, err)
		<-child.done
		if content, err := os.ReadFile(path); string(content) != "0" {
			t.Errorf("%s wrote %q to cgroup.procs (error: %v), expected 0", programName, content, err)
		}
	}
	manifest, err := os.ReadFile("../../packaging/kubernetes/attachments.yaml")
	if !strings.Contains(string(manifest), "name: "+childCgroupVariable+",") {
		t.Errorf("the manifest does not set %s (error: %v)", childCgroupVariable, err)
	}
}
