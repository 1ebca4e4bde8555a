package e2e_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/test/knownissue"
)

// Root can read any file, so the key is absent instead. The attachment's handshakes make the host read it.
func TestHostReportsUnusableCertificateFiles(t *testing.T) {
	c := startCluster(t, "--tls", "--nodes-per-region", "1")
	c.createVolume("db", "16MiB", "east")
	host := c.startHost()
	identity := security.Identity{Role: security.RoleAdministrator, Name: security.DefaultAdministratorName}
	path := security.GetFiles(c.config.Security.CertificateDirectory, identity).KeyFile
	requireSuccess(t, os.Rename(path, path+".absent"))
	time.Sleep(2 * time.Second) // A process reads its files at most once a second.
	host.addAttachment("db")
	listing := host.tryCommand("list")
	requireSuccess(t, listing.err)
	requireSuccess(t, os.Rename(path+".absent", path))
	output := listing.stdout + listing.stderr + strings.Join(c.getStatus().GetWarnings(), "\n")
	var err error
	if !strings.Contains(output, "cannot load its certificate files") {
		err = fmt.Errorf("the host's listing and the warnings of status are %q, expected a warning about the certificate", output)
	}
	knownissue.ExpectFailure(t, "A host that cannot read its renewed certificate says so only in its log", err, "expected a warning")
}
