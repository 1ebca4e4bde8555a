package cli

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
)

func TestOutputErrorFailsCommand(t *testing.T) {
	reader, stdout := io.Pipe()
	if err := reader.Close(); err != nil {
		t.Fatal(err)
	}
	directory := filepath.Join(t.TempDir(), "cluster")
	initArguments := []string{
		"init", "--dir", directory, "--capacity", "1TiB",
		"--nodes", "east=127.0.0.1", "--nodes", "west=127.0.0.2", "--nodes", "north=127.0.0.3",
	}
	if exitStatus := RunCommandLine(t.Context(), initArguments, nil, io.Discard, t.Output()); exitStatus != 0 {
		t.Fatalf("init: exitStatus=%d, expected 0", exitStatus)
	}
	issueArguments := []string{"--config", filepath.Join(directory, "cluster.yaml"), "certificate", "issue", "tenant", "acme"}
	for _, arguments := range [][]string{{"volume", "--help"}, issueArguments} {
		var stderr strings.Builder
		exitStatus := RunCommandLine(t.Context(), arguments, nil, stdout, &stderr)
		if exitStatus != 1 || !strings.Contains(stderr.String(), "write to standard output") {
			t.Errorf("%v: exitStatus=%d stderr=%q, expected 1 and the write error", arguments, exitStatus, stderr.String())
		}
	}
}
