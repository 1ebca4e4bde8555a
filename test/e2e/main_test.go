// Package e2e_test runs the epochvol binary, as a user would, on multi-process local clusters.
package e2e_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	// The import makes `go test` discard its cached result when the product's code changes.
	_ "github.com/epochvol/epochvol/internal/cli"
)

// binaryPath is the epochvol binary that TestMain builds.
var binaryPath string

func TestMain(m *testing.M) {
	os.Exit(buildAndRunTests(m))
}

func buildAndRunTests(m *testing.M) int {
	directory, err := os.MkdirTemp("", "epochvol-e2e-binary-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "epochvol")
	flag.Parse()
	tags := "poison"
	if *checksTargets {
		tags = "" // Poisoning costs CPU time.
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-tags", tags, "-o", binaryPath,
		"github.com/epochvol/epochvol/cmd/epochvol")
	if output, err := build.CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build epochvol: %v\n%s", err, output)
		return 1
	}
	return m.Run()
}
