package demo

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// cancellingWriter cancels the demo when it prints trigger.
type cancellingWriter struct {
	trigger string
	cancel  context.CancelFunc
}

func (w cancellingWriter) Write(text []byte) (int, error) {
	if strings.Contains(string(text), w.trigger) {
		w.cancel()
	}
	return len(text), nil
}

func TestDemoPassesAndCleansUp(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	executablePath := filepath.Join(t.TempDir(), "epochvol")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", executablePath, "../../cmd/epochvol").CombinedOutput(); err != nil {
		t.Fatalf("build epochvol: %v\n%s", err, output)
	}
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)

	var output strings.Builder
	if err := RunDemo(t.Context(), executablePath, io.MultiWriter(&output, t.Output())); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"east -> ", "The reports are complete", "Every promise held"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the output lacks %q", expected)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if err := RunDemo(ctx, executablePath, cancellingWriter{"Cutting", cancel}); !errors.Is(err, context.Canceled) {
		t.Errorf("error of the cancelled demo is %v, expected %v", err, context.Canceled)
	}
	if entries, err := os.ReadDir(temporaryDirectory); err != nil || len(entries) > 0 {
		t.Errorf("the temporary directory holds %v (error %v), expected nothing", entries, err)
	}
}
