package e2e_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

const qemuMonitorPrompt = "(qemu) "

// startQemuWithDrive starts a machine without an operating system. Its monitor performs the I/O.
func startQemuWithDrive(t *testing.T, uri string, arguments ...string) *interactiveProgram {
	t.Helper()
	qemu := startInteractiveProgram(t, "qemu-system-x86_64", append(arguments,
		"-nodefaults", "-display", "none", "-m", "16", "-monitor", "stdio",
		"-drive", "id=db,file="+uri+",file.reconnect-delay=120,format=raw,if=virtio,discard=unmap")...)
	qemu.readThrough(qemuMonitorPrompt)
	return qemu
}

func (p *interactiveProgram) tryMonitorCommand(command, expectedText string) error {
	p.t.Helper()
	_, err := fmt.Fprintln(p.stdin, command)
	requireSuccess(p.t, err)
	output := p.readThrough(qemuMonitorPrompt)
	if !strings.Contains(output, expectedText) || strings.Contains(output, "failed") {
		return errors.New(output)
	}
	return nil
}

// These are the steps of docs/how-to/attach.md.
func TestQemuMigratesBetweenHosts(t *testing.T) {
	requirePrograms(t, "qemu-system-x86_64")
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "1GiB", "east")
	sourceHost, destinationHost := c.startHost(), c.startHost()
	source := startQemuWithDrive(t, sourceHost.addAttachment("db"))
	requireSuccess(t, source.tryMonitorCommand(`qemu-io db "write -P 1 4k 4k"`, "wrote 4096"))

	sourceHost.tryCommand("remove", "db", "--force").requireOutput(t)
	sourceHost.addAttachment("db", "--shared")
	address := "unix:" + filepath.Join(destinationHost.directory, "migration")
	destination := startQemuWithDrive(t, destinationHost.addAttachment("db", "--shared"), "-incoming", "defer")
	requireSuccess(t, destination.tryMonitorCommand("migrate_incoming "+address, ""))
	requireSuccess(t, source.tryMonitorCommand(`qemu-io db "write -P 1 8k 4k"`, "wrote 4096"))
	requireSuccess(t, source.tryMonitorCommand("migrate "+address, ""))
	waitUntil(t, "the destination runs", func() error { return destination.tryMonitorCommand("info status", "running") })
	requireSuccess(t, destination.tryMonitorCommand(`qemu-io db "write -P 1 12k 4k"`, "wrote 4096"))

	sourceHost.tryCommand("remove", "db", "--force").requireOutput(t)
	destinationHost.tryCommand("remove", "db", "--force").requireOutput(t)
	destinationHost.addAttachment("db")
	requireSuccess(t, destination.tryMonitorCommand(`qemu-io db "read -P 1 4k 12k"`, "read 12288"))
	sourceHost.tryAdd("db", "--shared").expectError(t, "attached exclusively")
}
