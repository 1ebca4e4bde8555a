package e2e_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/test/loopback"
)

// These match what a command of the manual could reach outside the test.
var (
	hostPattern         = regexp.MustCompile(`\d+\.\d+\.\d+\.\d+|localhost|(?:://|\bhost=)\w`)
	absolutePathPattern = regexp.MustCompile(`(?:^|[ ="'>])~?/\w`)
)

// Each page is one bash script, on its own cluster. testdata/manual/PAGE.sh creates what the page presupposes.
func TestManualCommandsRunUnderTLS(t *testing.T) {
	markParallel(t)
	requirePrograms(t, "bash", "timeout", "qemu-io", "qemu-img", "nbdcopy", "nbdinfo", "curl", "jq", "openssl")
	for _, page := range loadManualPages(t) {
		if len(page.runnable) == 0 {
			continue
		}
		t.Run(page.name, func(t *testing.T) {
			c := startCluster(t, "--tls", "--nodes-per-region", "1", "--region-timeout", shortRegionTimeout)
			c.runManualPage(page)
		})
	}
}

func (c *testCluster) runManualPage(page manualPage) {
	workDirectory := c.t.TempDir()
	setupDirectory, err := filepath.Abs(filepath.Join("testdata", "manual"))
	requireSuccess(c.t, err)
	administrator := security.Identity{Role: security.RoleAdministrator, Name: security.DefaultAdministratorName}
	environment := []string{
		"PATH=" + filepath.Dir(binaryPath) + ":" + os.Getenv("PATH"),
		"EPOCHVOL_CONFIG=" + c.configPath,
		"CERTIFICATES=" + security.GetFiles(c.config.Security.CertificateDirectory, administrator).Directory,
		"WORK_DIRECTORY=" + workDirectory,
		"SETUP_DIRECTORY=" + setupDirectory,
		"PAGE=" + page.name,
	}
	// timeout ends the script's whole process group, before executeProgram would kill only its leader.
	timeoutSeconds := fmt.Sprint((defaultTimeout - 5*time.Second).Seconds())
	result := executeProgram(environment, "timeout", timeoutSeconds, "bash", "-c", c.buildManualScript(page, workDirectory))
	result.commandLine = page.name
	c.t.Log(result.requireOutput(c.t))
}

// buildManualScript replaces the manual's addresses and paths with the test's, and refuses any other.
func (c *testCluster) buildManualScript(page manualPage, workDirectory string) string {
	node, err := c.config.FindNode("east-1")
	requireSuccess(c.t, err)
	substitutions := [][2]string{
		{"127.0.0.1:10809", findUnusedAddress(c.t)},
		{"host=10.0.1.1,port=10809", "host=" + strings.Replace(node.NBDAddress, ":", ",port=", 1)},
		{"10.0.1.1:11200", node.ControlAddress},
		{"10.0.1.1:11400", c.config.Controllers[0].APIAddress},
		{"/tmp/", workDirectory + "/"},
		{"/run/epochvol/", workDirectory + "/"},
	}
	var script strings.Builder
	script.WriteString("source \"$SETUP_DIRECTORY/prelude.sh\" || exit\n")
	for _, command := range page.runnable {
		text, remainder := command.text, command.text
		for _, substitution := range substitutions {
			text = strings.ReplaceAll(text, substitution[0], substitution[1])
			remainder = strings.ReplaceAll(remainder, substitution[0], "")
		}
		// init only writes its hosts to a file.
		hasHost := hostPattern.MatchString(remainder) && !strings.HasPrefix(text, "epochvol init ")
		if hasHost || absolutePathPattern.MatchString(remainder) {
			c.t.Fatalf("%s:%d: %s: a host or an absolute path has no substitution; add one, or exclude the block",
				page.name, command.lineNumber, command.text)
		}
		fmt.Fprintf(&script, "%s\ncheck_status $? %d\n", text, command.lineNumber)
	}
	return script.String()
}

func findUnusedAddress(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", loopback.ChooseHost()+":0")
	requireSuccess(t, err)
	defer listener.Close()
	return listener.Addr().String()
}
