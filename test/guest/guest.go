// Package guest runs Debian's kernel, systemd and udev under QEMU's software emulation, for tests
// that need a kernel driver. The guest's 127.0.0.1 is that of the host, and it has no other route.
package guest

import (
	"bufio"
	"crypto/rand"
	"crypto/sha256"
	_ "embed" // For buildScript.
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochvol/epochvol/test/prerequisites"
)

// The values of Options.Kernel, which are Debian 12's metapackages.
const (
	Linux61  = "linux-image-cloud-amd64"
	Linux612 = "linux-image-6.12-cloud-amd64"
)

const (
	// replyTimeout bounds a boot or a script. It detects a hang, and measures no speed.
	replyTimeout     = 5 * time.Minute
	consoleTailBytes = 16 << 10
)

//go:embed build-image
var buildScript string

// File is the content and the permissions of a file in the guest.
type File struct {
	Content []byte
	Mode    fs.FileMode
}

// Options configures StartGuest.
type Options struct {
	Kernel    string
	MemoryMiB int
	// Packages are Debian packages beyond those that build-image lists.
	Packages []string
	// Files are added to the root filesystem, by absolute path.
	Files map[string]File
}

// Guest is a running virtual machine. It runs one script at a time.
type Guest struct {
	t                         *testing.T
	directory, imageDirectory string
	memoryMiB                 int
	emulator                  *exec.Cmd
	port                      *os.File
	replies                   *bufio.Reader
}

// StartGuest returns once the guest has booted. The guest ends with the test. The first use of a
// kernel downloads its packages into the user's cache directory.
func StartGuest(t *testing.T, options Options) *Guest {
	t.Helper()
	prerequisites.RequirePrograms(t, "qemu-system-x86_64", "apt-get", "cpio", "depmod", "mke2fs")
	g := &Guest{t: t, directory: t.TempDir(), memoryMiB: options.MemoryMiB}
	g.imageDirectory = g.buildImage(options)
	g.createRootDisk(options.Files)
	t.Cleanup(func() {
		if t.Failed() {
			console, err := os.ReadFile(filepath.Join(g.directory, "console.log"))
			t.Logf("end of the guest's console (error: %v):\n%s", err, console[max(0, len(console)-consoleTailBytes):])
		}
	})
	g.startEmulator()
	return g
}

func (g *Guest) requireSuccess(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

func (g *Guest) runOnHost(program string, arguments ...string) error {
	if output, err := exec.CommandContext(g.t.Context(), program, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", program, err, output)
	}
	return nil
}

func (g *Guest) buildImage(options Options) (imageDirectory string) {
	// Another distribution or architecture lacks this package.
	prerequisites.RequireSuccess(g.t, g.runOnHost("apt-cache", "show", options.Kernel))
	cacheDirectory, err := os.UserCacheDir()
	g.requireSuccess(err)
	digest := sha256.Sum256(fmt.Append(nil, buildScript, options.Packages))
	imageDirectory = filepath.Join(cacheDirectory, "epochvol-guest", fmt.Sprintf("%s-%x", options.Kernel, digest[:6]))
	arguments := append([]string{"-c", buildScript, "build-image", imageDirectory, options.Kernel}, options.Packages...)
	g.requireSuccess(g.runOnHost("bash", arguments...))
	return imageDirectory
}

func (g *Guest) createRootDisk(files map[string]File) {
	rootDirectory := filepath.Join(g.directory, "root")
	g.requireSuccess(g.runOnHost("cp", "-a", filepath.Join(g.imageDirectory, "root"), rootDirectory))
	var machineID [16]byte
	_, _ = rand.Read(machineID[:]) // It never fails.
	g.requireSuccess(os.WriteFile(rootDirectory+"/etc/machine-id", fmt.Appendf(nil, "%x\n", machineID), 0o644))
	for path, file := range files {
		g.requireSuccess(os.MkdirAll(filepath.Dir(rootDirectory+path), 0o755))
		g.requireSuccess(os.WriteFile(rootDirectory+path, file.Content, file.Mode))
	}
	g.requireSuccess(g.runOnHost("mke2fs", "-q", "-t", "ext4", "-d", rootDirectory, rootDirectory+".raw", "1G"))
	g.requireSuccess(os.RemoveAll(rootDirectory))
}

// startEmulator returns once the guest has booted.
func (g *Guest) startEmulator() {
	const socketType = syscall.SOCK_STREAM | syscall.SOCK_CLOEXEC | syscall.SOCK_NONBLOCK
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, socketType, 0)
	g.requireSuccess(err)
	port := os.NewFile(uintptr(descriptors[0]), "serial port")
	emulatorPort := os.NewFile(uintptr(descriptors[1]), "serial port")
	defer emulatorPort.Close()

	emulator := exec.CommandContext(g.t.Context(), "qemu-system-x86_64",
		"-nodefaults", "-display", "none", "-accel", "tcg", "-cpu", "Westmere", "-m", fmt.Sprint(g.memoryMiB), "-no-reboot",
		"-kernel", filepath.Join(g.imageDirectory, "vmlinuz"),
		"-initrd", filepath.Join(g.imageDirectory, "initramfs.cpio"),
		"-append", "console=ttyS0 loglevel=5 net.ifnames=0 mitigations=off cryptomgr.notests no_timer_check "+
			"systemd.show_status=error systemd.journald.forward_to_console=1",
		"-drive", "file=root.raw,format=raw,if=virtio,cache=unsafe", "-serial", "file:console.log",
		"-nic", "user,model=virtio-net-pci,ipv6=off,net=127.0.0.0/24,host=127.0.0.1",
		"-chardev", "socket,id=shell,fd=3", "-device", "virtio-serial-pci",
		"-device", "virtserialport,chardev=shell,name=shell", "-device", "virtio-rng-pci")
	emulator.Dir, emulator.Stderr, emulator.ExtraFiles = g.directory, g.t.Output(), []*os.File{emulatorPort}
	emulator.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	g.requireSuccess(emulator.Start())
	g.t.Cleanup(func() {
		_ = emulator.Wait() // It reports the kill, or that RebootSystem has already waited.
		_ = port.Close()
	})
	g.emulator, g.port, g.replies = emulator, port, bufio.NewReader(port)
	g.readReply("the boot")
}

func (g *Guest) sendScript(script string) {
	g.t.Helper()
	_, err := fmt.Fprintln(g.port, base64.StdEncoding.EncodeToString([]byte(script)))
	g.requireSuccess(err)
}

func (g *Guest) readReply(description string) string {
	g.t.Helper()
	g.requireSuccess(g.port.SetReadDeadline(time.Now().Add(replyTimeout)))
	line, err := g.replies.ReadString('\n')
	if err != nil {
		g.t.Fatalf("wait for the end of %s in the guest: %v", description, err)
	}
	return strings.TrimSuffix(line, "\n")
}

// TryScript runs script as root with `sh -e`, and returns its standard output and error, trimmed.
// Its background processes continue.
func (g *Guest) TryScript(script string) (string, error) {
	g.t.Helper()
	g.sendScript(script)
	exitStatus, encodedOutput, _ := strings.Cut(g.readReply("`"+script+"`"), " ")
	output, err := base64.StdEncoding.DecodeString(encodedOutput)
	g.requireSuccess(err)
	if exitStatus != "0" {
		err = fmt.Errorf("`%s` exited with status %s in the guest: %s", script, exitStatus, output)
	}
	return strings.TrimSpace(string(output)), err
}

// RunScript is TryScript that must succeed.
func (g *Guest) RunScript(script string) string {
	g.t.Helper()
	output, err := g.TryScript(script)
	g.requireSuccess(err)
	return output
}

// RebootSystem shuts the guest down through systemd, and returns once it has booted again.
func (g *Guest) RebootSystem() {
	g.t.Helper()
	g.sendScript("systemctl start --no-block reboot.target")
	// The emulator exits, since a boot after its own reset takes several times as long.
	g.requireSuccess(g.port.SetReadDeadline(time.Now().Add(replyTimeout)))
	_, err := io.Copy(io.Discard, g.replies)
	g.requireSuccess(err)
	g.requireSuccess(g.emulator.Wait())
	g.startEmulator()
}
