package e2e_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// postgresOffset leaves the first part of the attached volume to an appendWriter.
const postgresOffset = 2 << 30

func checkPostgresPrerequisites() error {
	_, pgbenchError := exec.LookPath("pgbench")
	_, nbdfuseError := exec.LookPath("nbdfuse")
	_, fuseError := os.Stat("/dev/fuse")
	_, loopError := os.Stat("/dev/loop-control")
	mountError := executeProgram(nil, "unshare", "--mount", "true").err
	return errors.Join(pgbenchError, nbdfuseError, fuseError, loopError, mountError)
}

// startPgbench runs pgbench through the attachment, if this machine can; with the variable CI set, it must.
// The returned function stops it, and fails the test if a transaction has failed or is missing.
func (a *attachment) startPgbench() (stopAndCheck func()) {
	t := a.cluster.t
	t.Helper()
	if err := checkPostgresPrerequisites(); err != nil {
		if os.Getenv("CI") != "" {
			t.Fatalf("pgbench needs root and PostgreSQL: %v", err)
		}
		return func() { t.Logf("pgbench did not run, since it needs root and PostgreSQL: %v", err) }
	}
	command := exec.CommandContext(t.Context(), "../../scripts/postgres-load", a.uri, fmt.Sprint(postgresOffset))
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.Stderr, command.WaitDelay = t.Output(), 10*time.Second
	stdin, err := command.StdinPipe()
	requireSuccess(t, err)
	stdout, err := command.StdoutPipe()
	requireSuccess(t, err)
	requireSuccess(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // stopAndCheck has the result, unless the test has failed.
	output := bufio.NewReader(stdout)
	_, err = output.ReadString('\n')
	requireSuccess(t, err)
	return func() {
		t.Helper()
		requireSuccess(t, stdin.Close())
		summary, err := io.ReadAll(output)
		requireSuccess(t, errors.Join(err, command.Wait()))
		t.Log("pgbench:", strings.TrimSpace(string(summary)))
	}
}
