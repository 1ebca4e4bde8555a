// Package prerequisites decides what happens to a test whose external programs are missing.
package prerequisites

import (
	"os"
	"os/exec"
	"testing"
)

// RequirePrograms skips the test if a program is not installed, or fails it if the variable CI is set.
func RequirePrograms(t *testing.T, programs ...string) {
	t.Helper()
	for _, program := range programs {
		_, err := exec.LookPath(program)
		RequireSuccess(t, err)
	}
}

// RequireSuccess skips the test if the check of a prerequisite returned err, or fails it if the variable CI is set.
func RequireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") != "" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
}
