package e2e_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
)

const qemuIOPrompt = "qemu-io> "

// interactiveProgram is a process that ends with the test, or after defaultTimeout.
type interactiveProgram struct {
	t       *testing.T
	command *exec.Cmd
	stdin   io.Writer
	// output has the standard output and the standard error.
	output *bufio.Reader
}

func startInteractiveProgram(t *testing.T, program string, arguments ...string) *interactiveProgram {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), defaultTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, program, arguments...)
	stdin, err := command.StdinPipe()
	requireSuccess(t, err)
	output, err := command.StdoutPipe()
	requireSuccess(t, err)
	command.Stderr = command.Stdout
	requireSuccess(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // It reports the kill, or that the test has already waited.
	return &interactiveProgram{t: t, command: command, stdin: stdin, output: bufio.NewReader(output)}
}

// readThrough returns the output up to and including the next occurrence of delimiter.
func (p *interactiveProgram) readThrough(delimiter string) string {
	p.t.Helper()
	var text strings.Builder
	for !strings.HasSuffix(text.String(), delimiter) {
		character, err := p.output.ReadByte()
		if err != nil {
			p.t.Fatalf("%s printed %q, expected %q: %v", p.command, &text, delimiter, err)
		}
		text.WriteByte(character)
	}
	return text.String()
}

func (p *interactiveProgram) runQemuIOCommand(command string) {
	p.t.Helper()
	_, err := fmt.Fprintln(p.stdin, command)
	requireSuccess(p.t, err)
	if output := p.readThrough(qemuIOPrompt); output != qemuIOPrompt {
		p.t.Fatalf("qemu-io answered %q with %q, expected no output", command, output)
	}
}

// buildManualOpenCommand converts the manual's -drive argument to the equivalent command of qemu-io.
func buildManualOpenCommand(t *testing.T, attachAddress string) string {
	t.Helper()
	var drive, uri string
	for _, command := range loadManualPage(t, filepath.Join(manualRoot, "docs", "how-to", "attach.md")).excluded {
		if _, argument, isFound := strings.Cut(command.text, " -drive "); isFound {
			drive = argument
			break
		}
	}
	var options []string
	for option := range strings.SplitSeq(drive, ",") {
		switch key, value, _ := strings.Cut(option, "="); key {
		case "if": // The guest's device.
		case "file":
			uri = strings.Replace(value, "127.0.0.1:10809", attachAddress, 1)
		case "format":
			options = append(options, "driver="+value)
		default:
			options = append(options, option)
		}
	}
	if !strings.Contains(uri, attachAddress) {
		t.Fatalf("the manual's -drive argument is %q, expected a file at 127.0.0.1:10809", drive)
	}
	return fmt.Sprintf("open -o %s %s", strings.Join(options, ","), uri)
}

func TestManualQemuOptionsSurviveRestartOfAttach(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--tls", "--nodes-per-region", "1")
	c.createVolume("db", "1GiB", "east")
	address := findUnusedAddress(t)
	startAttach := func() *exec.Cmd {
		attach := startInteractiveProgram(t, binaryPath, "attach", "db", "--config", c.configPath, "--listen", address)
		attach.readThrough("/db@1\n")
		return attach.command
	}
	attach := startAttach()
	qemu := startInteractiveProgram(t, "qemu-io")
	qemu.readThrough(qemuIOPrompt)
	qemu.runQemuIOCommand(buildManualOpenCommand(t, address))
	qemu.runQemuIOCommand("write -q -P 9 0 8k")

	for index, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		requireSuccess(t, attach.Process.Signal(signal))
		_ = attach.Wait() // It reports the signal.
		qemu.runQemuIOCommand(fmt.Sprintf("aio_write -q -P %d 0 4k", index+1))
		attach = startAttach()
		qemu.runQemuIOCommand("aio_flush")
		qemu.runQemuIOCommand(fmt.Sprintf("read -q -P %d 0 4k", index+1))
		qemu.runQemuIOCommand("read -q -P 9 4k 4k")
	}
}

func TestDrillPrintsCommandsThatWorkUnderTLS(t *testing.T) {
	requirePrograms(t, "qemu-io", "qemu-img")
	c := startCluster(t, "--tls", "--nodes-per-region", "1")
	uri := c.createVolume("db", "1GiB", "east", "--mode", "sync")
	administratorDirectory := filepath.Join(c.config.Security.CertificateDirectory, "administrators", "administrator")
	tryQemuIO(buildQemuTLSArguments(t, uri, administratorDirectory), "write -P 1 0 8k", "flush").requireOutput(t)

	// The shell and QEMU's option parser each need an escape for this directory.
	workDirectory := t.TempDir()
	clientConfig, err := config.LoadFile(c.configPath)
	requireSuccess(t, err)
	clientConfig.Security.CertificateDirectory = filepath.Join(workDirectory, "operator's keys, copy")
	requireSuccess(t, os.Symlink(c.config.Security.CertificateDirectory, clientConfig.Security.CertificateDirectory))
	configPath := filepath.Join(workDirectory, "cluster.yaml")
	requireSuccess(t, clientConfig.SaveFile(configPath))

	output := startInteractiveProgram(t, binaryPath, "drill", "db", "--config", configPath).readThrough("stays open")
	var createCommand, tlsOption string
	for line := range strings.Lines(output) {
		switch line = strings.TrimSpace(line); {
		case strings.HasPrefix(line, "qemu-img "):
			createCommand = line
		case strings.HasPrefix(line, "--object "):
			tlsOption = line
		}
	}
	script := fmt.Sprintf(`cd "$0" && %s && qemu-io %s -c 'write -P 2 0 4k' -c 'read -P 1 4k 4k' db-drill.qcow2`,
		createCommand, tlsOption)
	executeProgram(nil, "sh", "-c", script, workDirectory).requireOutput(t)
}
