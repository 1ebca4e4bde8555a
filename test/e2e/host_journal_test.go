package e2e_test

import (
	"fmt"
	"syscall"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestHostListsWritesThatWereUnconfirmedAtItsRestart(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1", "--region-timeout", shortRegionTimeout)
	c.createVolume("db", "1GiB", "east")
	c.waitUntilProtected()
	host := c.startHost()
	guest := c.dialExport(host.addAttachment("db"))
	writeText(t, guest, "kept")
	c.waitForVolume("db", "a confirmed write", func(v *volume) bool { return v.GetConfirmedSequence() == 1 })
	c.runLocal("partition", "east")
	writeText(t, guest, "lost")
	c.runLocal("kill", "east")
	host.stopProcess(syscall.SIGTERM)
	host.startProcess()
	admin := c.openClient()
	waitUntil(t, "the report has the lost write", func() error {
		response, err := admin.ListFailovers(t.Context(), &epochvolv1.ListFailoversRequest{})
		if failovers := response.GetFailovers(); err == nil && (len(failovers) != 1 || failovers[0].GetMinLostWriteCount() != 1) {
			return fmt.Errorf("the failovers are %v", failovers)
		}
		return err
	})
}
