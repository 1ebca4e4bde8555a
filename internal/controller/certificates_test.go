package controller

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/security"
)

func TestQuorumWorksDuringAnIncompleteCopyOfCertificates(t *testing.T) {
	c := startTestCluster(t, true)
	for _, controller := range c.config.Controllers[:2] {
		files := security.GetFiles(c.config.Security.CertificateDirectory, security.GetControllerIdentity(controller.Name))
		bundle, err := os.ReadFile(files.BundleFile)
		checkError(t, err)
		checkError(t, os.Truncate(files.CertificateFile, 0))
		checkError(t, os.WriteFile(files.BundleFile, append(bundle, bundle...), 0o600))
	}
	time.Sleep(2 * time.Second) // A process reads the files within a second.
	// The others need new connections to the restarted controller.
	_ = c.stopController(2, syscall.SIGKILL)
	c.startController(2, false)
	c.waitForActiveController("the incomplete copy", 0, 1, 2)
}

func TestQuorumElectsALeaderAfterTLSIsTurnedOn(t *testing.T) {
	c := startTestCluster(t, true)
	c.config.Emulation = nil // Its URLs do not depend on TLS.
	restartControllers := func(isPlaintext bool) {
		c.config.Security.AllowPlaintextCluster = isPlaintext
		checkError(t, c.config.SaveFile(c.configPath))
		for index := range c.processes {
			_ = c.stopController(index, syscall.SIGKILL)
		}
		c.createHTTPClients()
		for index := range c.processes {
			c.startController(index, true)
		}
		c.waitForActiveController("the restart", 0, 1, 2)
	}
	for index, controller := range c.config.Controllers {
		c.config.Controllers[index].DataDirectory = filepath.Join(controller.DataDirectory, "plaintext")
	}
	restartControllers(true)
	restartControllers(false)
}
