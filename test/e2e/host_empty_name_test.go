package e2e_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/test/knownissue"
)

func TestEmptyExportNameDoesNotReachAnotherVolume(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	for _, name := range []string{"db", "other"} {
		c.runCommand("volume", "create", name, "--size", "1GiB", "--region", "east")
	}
	h := c.startHost()
	socketPath := filepath.Join(h.directory, "db")
	uri := "nbd+unix:///?socket=" + socketPath
	h.addAttachment("db")
	writeText(t, c.dialExport(uri), "first")
	h.tryCommand("remove", "db", "--force").requireOutput(t)
	h.addAttachment("other", "--listen", socketPath)

	var checkError error
	if connection, err := nbd.DialExport(t.Context(), uri, nbd.DialOptions{}); err == nil {
		defer connection.Close()
		checkError = errors.New("the URI of volume db has opened volume other, expected a refusal")
	}
	knownissue.ExpectFailure(t, "A client of a proxy's empty export name can reconnect to another volume", checkError)
}
