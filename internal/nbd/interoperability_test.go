package nbd_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/test/prerequisites"
)

// runTool runs a command line whose arguments contain no spaces, followed by extraArguments.
func runTool(t *testing.T, commandLine string, extraArguments ...string) string {
	t.Helper()
	arguments := append(strings.Fields(commandLine), extraArguments...)
	prerequisites.RequirePrograms(t, arguments[0])
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return string(output)
}

func expectOutput(t *testing.T, output string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(strings.Join(strings.Fields(output), " "), expected) {
			t.Errorf("output lacks %q:\n%s", expected, output)
		}
	}
}

func writeRandomFile(t *testing.T) (path string, content []byte) {
	path, content = filepath.Join(t.TempDir(), "image"), generateBytes(5<<20+5120)
	clear(content[1<<20 : 3<<20])
	nbdtest.RequireSuccess(t, os.WriteFile(path, content, 0o600))
	return path, content
}

func TestQEMU(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	runTool(t, "qemu-io -f raw -d unmap "+f.GetURI("disk"),
		"-c", "write -f -P 7 3 32M", "-c", "flush", "-c", "read -P 7 3 32M", "-c", "write -z 100 9000", "-c", "read -P 0 100 9000",
		"-c", "discard 1M 1M", "-c", "read -P 0 1M 1M", "-c", "write -z -u -n 4M 1M", "-c", "read -P 0 4M 1M")
	expectOutput(t, runTool(t, "qemu-img map --output=json "+f.GetURI("disk")), `"start": 1048576, "length": 1048576, "depth": 0, "present": true, "zero": true`)
	path, content := writeRandomFile(t)
	runTool(t, "qemu-img convert -n -f raw -O raw", path, f.GetURI("disk"))
	if !bytes.Equal(f.volume.GetContent(0, uint64(len(content))), content) {
		t.Fatal("the volume differs from the converted image")
	}
}

func TestLibnbd(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	expectOutput(t, runTool(t, "nbdinfo --list "+f.GetURI("")), `export="disk"`, "base:allocation", "can_multi_conn: true",
		"can_fast_zero: true", "can_fua: true", "block_size_minimum: 1 ", "block_size_preferred: 4096", "block_size_maximum: 33554432")
	path, content := writeRandomFile(t)
	runTool(t, "nbdcopy --flush", path, f.GetURI("disk"))
	expectOutput(t, runTool(t, "nbdinfo --map "+f.GetURI("disk")), "1048576 2097152 3 hole,zero")
	expectOutput(t, runTool(t, "nbdinfo --map=x-epochvol:copy-on-write "+f.GetURI("disk")), fmt.Sprint("0 ", volumeBytes, " 0"))
	runTool(t, "nbdcopy", f.GetURI("disk"), path)
	actual, err := os.ReadFile(path)
	if err != nil || len(actual) != volumeBytes || !bytes.Equal(actual[:len(content)], content) {
		t.Fatalf("the copy of %d bytes differs from the original; error: %v", len(actual), err)
	}
}

func TestFio(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	expectOutput(t, runTool(t, "fio --name=verify --ioengine=nbd --rw=randwrite --bsrange=512-256k --size=32m --iodepth=32 --verify=crc32c --uri="+f.GetURI("disk")), "err= 0")
}

func TestClientAgainstQEMUServer(t *testing.T) {
	runTool(t, "qemu-nbd --version")
	path, content := writeRandomFile(t)
	nbdtest.RequireSuccess(t, os.Truncate(path, 8<<20))
	content = append(content, make([]byte, 8<<20-len(content))...)
	uri := nbd.URI{Address: filepath.Join(t.TempDir(), "socket"), IsUnix: true}
	server := exec.CommandContext(t.Context(), "qemu-nbd", "--persistent", "--format=raw", "--socket="+uri.Address, path)
	nbdtest.RequireSuccess(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	var client *nbd.Client
	nbdtest.WaitUntil(t, "qemu-nbd accepted a connection", func() bool {
		client, _ = nbd.DialExport(t.Context(), uri.String(), nbd.DialOptions{UseBlockStatus: true})
		return client != nil
	})
	defer client.Close()
	copy(content[5:], "changed")
	nbdtest.RequireSuccess(t, client.WriteData(t.Context(), []byte("changed"), 5))
	// QEMU answers with both data and hole chunks.
	actual := generateBytes(len(content))
	nbdtest.RequireSuccess(t, client.ReadData(t.Context(), actual, 0))
	if client.HasSequences() || !bytes.Equal(actual, content) {
		t.Fatalf("hasSequences=%t, or the content differs", client.HasSequences())
	}
}

type tlsFixture struct {
	fixture
	directory string
	authority *security.Authority
}

func startTLSFixture(t *testing.T) tlsFixture {
	f := tlsFixture{directory: t.TempDir()}
	var err error
	f.authority, err = security.CreateAuthority(f.directory, "test")
	nbdtest.RequireSuccess(t, err)
	credentials := f.issueCredentials(t, security.Identity{Role: security.RoleNode, Name: "east-1"}, "127.0.0.1")
	f.fixture = startFixture(t, nbd.ServerOptions{TLSConfig: credentials.NewServerConfig(tls.VersionTLS12, security.RoleTenant)})
	return f
}

func (f tlsFixture) issueCredentials(t *testing.T, identity security.Identity, hosts ...string) *security.Credentials {
	nbdtest.RequireSuccess(t, f.authority.IssueCertificate(identity, hosts, time.Hour))
	credentials, err := security.LoadCredentials(f.directory, identity)
	nbdtest.RequireSuccess(t, err)
	return credentials
}

func (f tlsFixture) issueTenantOptions(t *testing.T, name string) nbd.DialOptions {
	return nbd.DialOptions{TLSConfig: f.issueCredentials(t, security.Identity{Role: security.RoleTenant, Name: name}).NewClientConfig(security.GetNodeIdentity("east-1"))}
}

func TestTLSIsForcedAndIdentifiesClients(t *testing.T) {
	f := startTLSFixture(t)
	_, err := nbd.DialExport(t.Context(), "nbd://"+f.Address+"/disk", nbd.DialOptions{})
	nbdtest.RequireError(t, err, nbd.ErrExportRefused)
	f.waitForConnectionCount(t, 0)
	raw := f.dialRaw(t)
	raw.sendFields(encodeOption(1, "disk"))
	raw.expectClose()
	f.waitForConnectionCount(t, 0)
	anonymous := f.issueTenantOptions(t, "anonymous")
	anonymous.TLSConfig.Certificates, anonymous.TLSConfig.GetClientCertificate = nil, nil
	if _, err := nbd.DialExport(t.Context(), f.GetURI("disk"), anonymous); err == nil {
		t.Fatal("a client without a certificate connected")
	}
	f.waitForConnectionCount(t, 0)

	client := f.dialExport(t, "disk", f.issueTenantOptions(t, "first"))
	expectOutput(t, f.backend.GetClients()[0].Certificate.Subject.CommonName, "first")
	data, actual := generateBytes(300001), make([]byte, 300001)
	nbdtest.RequireSuccess(t, client.WriteData(t.Context(), data, 1))
	nbdtest.RequireSuccess(t, client.ReadData(t.Context(), actual, 1))
	if !bytes.Equal(actual, data) {
		t.Fatal("the read differs from the write")
	}
}

func TestToolsOverTLS(t *testing.T) {
	f := startTLSFixture(t)
	tenant := security.Identity{Role: security.RoleTenant, Name: "tenant"}
	f.issueCredentials(t, tenant)
	files, directory := security.GetFiles(f.directory, tenant), t.TempDir()
	for name, path := range map[string]string{"ca-cert.pem": files.BundleFile, "client-cert.pem": files.CertificateFile, "client-key.pem": files.KeyFile} {
		nbdtest.RequireSuccess(t, os.Symlink(path, filepath.Join(directory, name)))
	}
	path, _ := writeRandomFile(t)
	runTool(t, "nbdcopy", path, f.GetURI("disk")+"?tls-certificates="+directory)
	host, port, _ := strings.Cut(f.Address, ":")
	expectOutput(t, runTool(t, fmt.Sprintf("qemu-img compare --object tls-creds-x509,id=tls,endpoint=client,dir=%s --image-opts "+
		"driver=nbd,host=%s,port=%s,export=disk,tls-creds=tls driver=file,filename=%s", directory, host, port, path)), "Images are identical")
}
