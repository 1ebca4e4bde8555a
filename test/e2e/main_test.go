// Package e2e_test runs the epochvol binary, as a user would, on multi-process local clusters.
package e2e_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"

	// The import makes `go test` discard its cached result when the product's code changes.
	_ "github.com/epochvol/epochvol/internal/cli"
)

// binaryPath is the epochvol binary that TestMain builds.
var binaryPath string

// raceBinaryPath is the same program with the race detector. It is empty without `go test -race`.
var raceBinaryPath string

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
	flag.Parse()
	if err := buildBinaries(directory); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	exitCode, err := runTestsInSlots(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return exitCode
}

func buildBinaries(directory string) error {
	binaryPath = filepath.Join(directory, "epochvol")
	if *checksTargets {
		return buildBinary(binaryPath) // Poisoning and the race detector cost CPU time.
	}
	if err := buildBinary(binaryPath, "-tags=poison"); err != nil || !isRaceBuild() {
		return err
	}
	// By default the race detector delays the exit of each command by 1 s.
	if err := os.Setenv("GORACE", "atexit_sleep_ms=0"); err != nil {
		return err
	}
	raceBinaryPath = filepath.Join(directory, "race", "epochvol")
	return buildBinary(raceBinaryPath, "-tags=poison", "-race")
}

func buildBinary(path string, flags ...string) error {
	arguments := append([]string{"build", "-buildvcs=false", "-o", path}, flags...)
	build := exec.Command("go", append(arguments, "github.com/epochvol/epochvol/cmd/epochvol")...)
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w\n%s", path, err, output)
	}
	return nil
}

func isRaceBuild() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
