package e2e_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/security"
)

// createTenant issues a certificate, and creates the volume NAME-db in east. It returns the certificate's directory.
func (c *testCluster) createTenant(name string) (directory string) {
	c.t.Helper()
	c.createVolume(name+"-db", "1GiB", "east", "--tenant", name)
	return strings.TrimSpace(c.runCommand("certificate", "issue", "tenant", name))
}

// buildQemuTLSArguments selects an nbds URI for qemu-io, with the credentials in directory.
func buildQemuTLSArguments(t *testing.T, uri, directory string) []string {
	t.Helper()
	parsed, err := nbd.ParseURI(uri)
	requireSuccess(t, err)
	host, port, err := net.SplitHostPort(parsed.Address)
	requireSuccess(t, err)
	return []string{
		"--object", "tls-creds-x509,id=tls,endpoint=client,dir=" + directory,
		"--image-opts", fmt.Sprintf("driver=nbd,host=%s,port=%s,export=%s,tls-creds=tls", host, port, parsed.ExportName),
	}
}

// buildClientDirectory returns a directory that trusts the cluster, and has the certificate of files unless that is nil.
func (c *testCluster) buildClientDirectory(files *security.Files) string {
	c.t.Helper()
	directory := c.t.TempDir()
	sources := map[string]string{"ca-cert.pem": filepath.Join(c.config.Security.CertificateDirectory, "authority", "ca-cert.pem")}
	if files != nil {
		sources["client-cert.pem"], sources["client-key.pem"] = files.CertificateFile, files.KeyFile
	}
	for name, source := range sources {
		content, err := os.ReadFile(source)
		requireSuccess(c.t, err)
		requireSuccess(c.t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	return directory
}

// loadClientTLSConfig presents the certificate in directory, if there is one, whichever CAs the server names.
func loadClientTLSConfig(t *testing.T, directory string) *tls.Config {
	t.Helper()
	bundle, err := os.ReadFile(filepath.Join(directory, "ca-cert.pem"))
	requireSuccess(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(bundle)
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "client-cert.pem"), filepath.Join(directory, "client-key.pem"))
	if !errors.Is(err, os.ErrNotExist) {
		requireSuccess(t, err)
	}
	return &tls.Config{
		RootCAs: roots, ServerName: "127.0.0.1",
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil },
	}
}

// expectTLSAlert checks that the server at address refuses the credentials in directory.
func expectTLSAlert(t *testing.T, address, directory string) {
	t.Helper()
	socket, err := net.Dial("tcp", address)
	requireSuccess(t, err)
	defer socket.Close()
	requireSuccess(t, socket.SetDeadline(time.Now().Add(defaultTimeout)))
	// In TLS 1.3 the client learns of the refusal only with its first read.
	if _, err := tls.Client(socket, loadClientTLSConfig(t, directory)).Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "remote error: tls") {
		t.Errorf("%s answered the credentials in %s with %v, expected a TLS alert", address, directory, err)
	}
}

// createForeignConfiguration returns a cluster with the same ID, names and addresses, but its own CA and directories.
func (c *testCluster) createForeignConfiguration() (foreign *config.Cluster, path string) {
	c.t.Helper()
	directory := c.t.TempDir()
	foreign, err := config.LoadFile(c.configPath)
	requireSuccess(c.t, err)
	foreign.Security.CertificateDirectory = filepath.Join(directory, "certificates")
	for index, node := range foreign.Nodes {
		foreign.Nodes[index].DataDirectory = filepath.Join(directory, node.Name)
	}
	_, err = security.CreateClusterCertificates(foreign)
	requireSuccess(c.t, err)
	path = filepath.Join(directory, "cluster.yaml")
	requireSuccess(c.t, foreign.SaveFile(path))
	return foreign, path
}

func TestQemuAndLibnbdConnectOverTLSOnlyAsTheTenant(t *testing.T) {
	requirePrograms(t, "qemu-io", "nbdinfo", "nbdcopy")
	c := startCluster(t, "--tls", "--nodes-per-region", "1")
	ownDirectory, otherDirectory := c.createTenant("acme"), c.createTenant("globex")
	uri := c.getURI("acme-db")
	imagePath := filepath.Join(t.TempDir(), "image.raw")
	requireSuccess(t, os.WriteFile(imagePath, bytes.Repeat([]byte{1}, 1<<20), 0o600))
	executeProgram(nil, "nbdcopy", "--flush", imagePath, uri+"?tls-certificates="+ownDirectory).requireOutput(t)
	tryQemuIO(buildQemuTLSArguments(t, uri, ownDirectory), "read -P 1 0 1M", "write -P 2 0 4k", "flush").requireOutput(t)
	c.runCommand("snapshot", "create", "acme-db", "first")
	snapshotURI := c.getSnapshotURI("acme-db", "first")
	listing := executeProgram(nil, "nbdinfo", "--list", strings.TrimSuffix(uri, "acme-db")+"?tls-certificates="+otherDirectory).requireOutput(t)
	if strings.Contains(listing, "acme") || !strings.Contains(listing, "globex-db") {
		t.Errorf("tenant globex lists %s", listing)
	}

	foreign, _ := c.createForeignConfiguration()
	for description, directory := range map[string]string{
		"another tenant": otherDirectory, "no certificate": c.buildClientDirectory(nil),
		"a node":                  c.buildClientDirectory(new(security.GetFiles(c.config.Security.CertificateDirectory, security.Identity{Role: security.RoleNode, Name: "west-1"}))),
		"a foreign administrator": c.buildClientDirectory(new(security.GetFiles(foreign.Security.CertificateDirectory, security.Identity{Role: security.RoleAdministrator, Name: "administrator"}))),
	} {
		for _, exportURI := range []string{uri, snapshotURI} {
			if result := tryQemuIO(append(buildQemuTLSArguments(t, exportURI, directory), "--read-only"), "read 0 4k"); result.err == nil {
				t.Errorf("%s: %s", description, result)
			}
			if result := executeProgram(nil, "nbdinfo", "--size", exportURI+"?tls-certificates="+directory); result.err == nil {
				t.Errorf("%s: %s", description, result)
			}
		}
	}
	executeProgram(nil, "nbdinfo", "--size", strings.Replace(uri, "nbds://", "nbd://", 1)).expectError(t, "TLS")
	tryQemuIO(append(buildQemuTLSArguments(t, snapshotURI, ownDirectory), "--read-only"), "read -P 2 0 4k", "read -P 1 4k 4k").requireOutput(t)
}

func TestTenantCannotAdministerOrActAsANode(t *testing.T) {
	c := startCluster(t, "--tls", "--nodes-per-region", "1")
	directory := c.createTenant("acme")
	c.createTenant("globex")
	tryAsTenant := func(commandLine string) commandResult {
		return executeProgram([]string{"EPOCHVOL_CONFIG=" + c.configPath, "EPOCHVOL_IDENTITY=tenant:acme"}, binaryPath, strings.Fields(commandLine)...)
	}
	if volumes := decodeJSON[[]volumeEntry](t, tryAsTenant("volume list --json").requireOutput(t)); len(volumes) != 1 || volumes[0].Name != "acme-db" {
		t.Errorf("the tenant lists %+v, expected only acme-db", volumes)
	}
	for _, commandLine := range []string{"volume show globex-db", "failover list globex-db", "snapshot list globex-db"} {
		tryAsTenant(commandLine).expectError(t, "not found")
	}
	for _, commandLine := range []string{
		"status", "volume create more --size 1GiB --region east --tenant acme", "volume delete acme-db --yes", "volume resize acme-db --size 2GiB",
		"volume switchover acme-db", "volume promote acme-db", "snapshot create acme-db first", "drill acme-db --duration 1s",
		"region evacuate east", "node drain east-1", "quorum rebuild",
	} {
		tryAsTenant(commandLine).expectError(t, "requires an administrator")
	}
	tryAsTenant("quorum replace west-controller --timeout 2s").expectError(t, "")

	node, controller := c.config.Nodes[0], c.config.Controllers[0]
	for _, address := range []string{node.PeerAddress, node.ControlAddress, controller.QuorumAddress} {
		expectTLSAlert(t, address, directory)
	}
	transport := &http.Transport{TLSClientConfig: loadClientTLSConfig(t, directory)}
	defer transport.CloseIdleConnections()
	for _, path := range []string{"/", "/metrics", "/debug/pprof/heap", "/epochvol.wire.RelayService/RelayCall"} {
		response, err := (&http.Client{Transport: transport, Timeout: defaultTimeout}).Get("https://" + controller.APIAddress + path)
		requireSuccess(t, err)
		response.Body.Close()
		if response.StatusCode != http.StatusForbidden {
			t.Errorf("GET %s as a tenant has status %s, expected 403", path, response.Status)
		}
	}
	c.expectNoFailover()
}

func TestForeignNodeIsRefusedInBothDirections(t *testing.T) {
	c := startCluster(t, "--tls")
	foreign, foreignPath := c.createForeignConfiguration()
	foreignFiles := security.GetFiles(foreign.Security.CertificateDirectory, security.Identity{Role: security.RoleNode, Name: "east-2"})
	node, controller := c.config.Nodes[0], c.config.Controllers[0]
	for _, directory := range []string{c.buildClientDirectory(&foreignFiles), c.buildClientDirectory(nil)} {
		for _, address := range []string{node.PeerAddress, node.ControlAddress, controller.APIAddress, controller.QuorumAddress} {
			expectTLSAlert(t, address, directory)
		}
	}
	executeProgram(nil, binaryPath, "status", "--config", foreignPath).expectError(t, "certificate")

	// The foreign node takes over the addresses of a node of the cluster.
	c.runLocal("kill", "east-2")
	command := exec.CommandContext(t.Context(), binaryPath, "node", "--config", foreignPath, "--name", "east-2")
	requireSuccess(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // It reports the kill.
	foreignCluster := &testCluster{t: t, config: foreign}
	foreignCluster.waitForResponse("east-2", "/healthz", http.StatusOK, "")
	c.waitUntilNodesAreUp("east-2")
	c.createVolume("db", "1GiB", "east")
	c.waitUntilProtected()
	c.waitUntilNodesAreUp("east-2")
	foreignCluster.waitForResponse("east-2", "/readyz", http.StatusServiceUnavailable, "no controller has registered")
	foreignCluster.waitForResponse("east-2", "/metrics", http.StatusOK, "\nepochvol_replicas 0\n")
}

func TestCertificatesRotateWithoutARestart(t *testing.T) {
	c := startRaceCheckedCluster(t, "--tls", "--nodes-per-region", "1")
	tenantDirectory, oldDirectory := c.createTenant("acme"), filepath.Join(t.TempDir(), "old")
	requireSuccess(t, os.CopyFS(oldDirectory, os.DirFS(tenantDirectory)))
	writer := c.startGoClientWriter("acme-db")
	dialVolume := func(directory string) error {
		connection, err := nbd.DialExport(t.Context(), c.getURI("acme-db"), nbd.DialOptions{TLSConfig: loadClientTLSConfig(t, directory)})
		if err == nil {
			connection.Close()
		}
		return err
	}

	// The pause lets each process load one step's files before the next step, as the documented copying does.
	for _, step := range []string{"rotate-authority start", "renew --all --days 30", "rotate-authority finish"} {
		c.runCommand(append([]string{"certificate"}, strings.Fields(step)...)...)
		time.Sleep(1100 * time.Millisecond)
		requireSuccess(t, dialVolume(tenantDirectory))
		writer.waitForProgress()
	}
	if dialVolume(oldDirectory) == nil {
		t.Error("a certificate of the retired CA still opens the volume")
	}
	for name, address := range c.getHTTPAddresses() {
		administratorDirectory := filepath.Join(c.config.Security.CertificateDirectory, "administrators", "administrator")
		connection, err := tls.Dial("tcp", address, loadClientTLSConfig(t, administratorDirectory))
		requireSuccess(t, err)
		if validity := time.Until(connection.ConnectionState().PeerCertificates[0].NotAfter); validity > 31*24*time.Hour {
			t.Errorf("%s presents a certificate that is valid for %s, expected the renewed one", name, validity)
		}
		connection.Close()
	}
	c.expectNoFailover()

	// The processes that have run since before the rotation must now make new connections of every kind.
	c.runLocal("kill", "north")
	c.runLocal("start", "north")
	c.waitForResponse("north-controller", "/readyz", http.StatusOK, "")
	c.waitForResponse("north-1", "/readyz", http.StatusOK, "")
	c.runLocal("kill", "west-controller")
	c.runCommand("volume", "switchover", "acme-db", "--to", "north")
	writer.waitForProgress()
	writer.isStopping.Store(true)
	requireSuccess(t, writer.waitForEnd())
	c.verifyVolumes()
}

// Root can read any file, so the keys are absent instead. No client connects to the node meanwhile.
func TestStatusNamesProcessesWithUnusableCertificateFiles(t *testing.T) {
	c := startRaceCheckedCluster(t, "--tls", "--nodes-per-region", "1")
	identities := []security.Identity{security.GetNodeIdentity("west-1")}
	for _, controller := range c.config.Controllers {
		identities = append(identities, security.GetControllerIdentity(controller.Name))
	}
	renameKeys := func(oldSuffix, newSuffix string, expectedCount int) {
		for _, identity := range identities {
			path := security.GetFiles(c.config.Security.CertificateDirectory, identity).KeyFile
			requireSuccess(t, os.Rename(path+oldSuffix, path+newSuffix))
		}
		waitUntil(t, fmt.Sprintf("status has %d warnings about each process", expectedCount), func() error {
			warnings := strings.Join(c.getStatus().GetWarnings(), "\n")
			for _, identity := range identities {
				expected := fmt.Sprintf("%s %s cannot load its certificate files", identity.Role, identity.Name)
				if strings.Count(warnings, expected) != expectedCount {
					return fmt.Errorf("the warnings are %q", warnings)
				}
			}
			return nil
		})
		for _, identity := range identities {
			c.waitForResponse(identity.Name, "/metrics", http.StatusOK, fmt.Sprintf("\nepochvol_certificate_reload_failed %d\n", expectedCount))
		}
	}
	renameKeys("", ".absent", 1)
	renameKeys(".absent", "", 0)
}

// crossOriginPage tries each way in which a page can send the request %[2]q to the URL %[1]q.
const crossOriginPage = `<iframe name="sink"></iframe><form method="post" enctype="text/plain" target="sink"><input></form>
<script type="module">
const url = %[1]q, body = %[2]q, form = document.forms[0];
const results = await Promise.allSettled([
  fetch(url, {method: "POST", body, headers: {"Content-Type": "application/json"}}),
  fetch(url, {method: "POST", body, mode: "no-cors"}),
  fetch(url, {method: "POST", body: new Blob([body], {type: "application/json"}), mode: "no-cors"}),
  fetch(url + "?connect=v1&encoding=json&message=" + encodeURIComponent(body), {mode: "no-cors"}),
  fetch(new URL("/metrics", url)),
]);
[form.action, form[0].name, form[0].value] = [url, body.slice(0, -1) + ',"padding":"', '"}'];
form.submit();
document.title = results.map((result) => result.value?.type ?? "blocked").join();
</script>`

func TestWebPageCannotDriveTheLoopbackAPI(t *testing.T) {
	requirePrograms(t, "chromium")
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "1GiB", "east")
	address := c.config.Controllers[0].APIAddress
	url, body := "http://"+address+"/epochvol.v1.AdminService/DeleteVolumes", `{"names":["db"]}`
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/html")
		_, _ = fmt.Fprintf(writer, crossOriginPage, url, body)
	}))
	defer server.Close()
	if page := c.loadPage(server.URL); !strings.Contains(page, "<title>blocked,opaque,opaque,opaque,blocked</title>") {
		t.Errorf("the page has read an answer, or has not sent its requests: %s", page)
	}
	// DNS rebinding would give a page the controller's origin.
	if page := c.loadPage("http://" + strings.Replace(address, "127.0.0.1", "rebound.test", 1) + "/"); !strings.Contains(page, "is refused") {
		t.Errorf("the controller serves a foreign host name: %s", page)
	}
	if volumes := c.listVolumes(); len(volumes) != 1 {
		t.Fatalf("volumes are %+v, expected db", volumes)
	}

	// The request itself is valid.
	response, err := (&http.Client{Timeout: defaultTimeout}).Post(url, "application/json", strings.NewReader(body))
	requireSuccess(t, err)
	defer response.Body.Close()
	if answer, _ := io.ReadAll(response.Body); len(c.listVolumes()) != 0 {
		t.Errorf("the same request from a program did not delete the volume: %s", answer)
	}
}

func TestDeletedVolumeIsNotReadableThroughANewOne(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--tls", "--nodes-per-region", "1", "--capacity", "64MiB")
	oldDirectory, newDirectory := c.createTenant("acme"), c.createTenant("globex")
	runAsTenant := func(directory, name string, commands ...string) {
		tryQemuIO(buildQemuTLSArguments(t, c.getURI(name), directory), commands...).requireOutput(t)
	}
	// The group outlives its volume, so its replica and its sequence are reused too.
	for _, groupFlags := range [][]string{nil, {"--group", "database"}} {
		oldTenant, firstDirectory := "acme", oldDirectory
		if groupFlags != nil {
			oldTenant, firstDirectory = "globex", newDirectory
			c.createVolume("anchor", "1MiB", "east", "--tenant", "globex", "--group", "database")
		}
		oldURI := c.createVolume("db", "16MiB", "east", append(groupFlags, "--tenant", oldTenant)...)
		runAsTenant(firstDirectory, "db", "write -P 0x55 0 16M", "flush")
		c.runCommand("snapshot", "create", "db", "old")
		c.runCommand("volume", "delete", "db", "--yes")

		newURI := c.createVolume("db", "16MiB", "east", append(groupFlags, "--tenant", "globex")...)
		for _, uri := range []string{oldURI, strings.Split(newURI, "@")[0] + "+old"} {
			if result := tryQemuIO(append(buildQemuTLSArguments(t, uri, newDirectory), "--read-only"), "read 0 4k"); result.err == nil {
				t.Errorf("an export of the deleted volume is readable: %s", result)
			}
		}
		// A partial write must not take the rest of its block from recycled space.
		runAsTenant(newDirectory, "db", "read -P 0 0 16M", "write -P 1 512 512")
		checks := []string{"read -P 0 0 512", "read -P 1 512 512", "read -P 0 1k 16383k"}
		runAsTenant(newDirectory, "db", checks...)
		c.runCommand("volume", "switchover", "db")
		runAsTenant(newDirectory, "db", checks...)
		c.runCommand("volume", "delete", "db", "--yes")
	}
	c.waitForLiveBytes(0, 1<<20)
}
