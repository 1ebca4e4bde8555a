package e2e_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestHostListsWritesThatWereUnconfirmedAtItsRestart(t *testing.T) {
	testUnconfirmedWritesAtRestart(t, syscall.SIGTERM)
}

func TestHostListsWritesThatWereUnconfirmedAtItsKill(t *testing.T) {
	testUnconfirmedWritesAtRestart(t, syscall.SIGKILL)
}

func testUnconfirmedWritesAtRestart(t *testing.T, signal syscall.Signal) {
	c := startCluster(t, "--nodes-per-region", "1", "--region-timeout", shortRegionTimeout)
	c.createVolume("db", "1GiB", "east")
	c.waitUntilProtected()
	host := c.startHost()
	guest := c.dialExport(host.addAttachment("db"))
	writeText(t, guest, "first")
	acknowledgedCounts := make(chan uint64, 1)
	go func() {
		count := uint64(1)
		for guest.WriteData(t.Context(), make([]byte, blockBytes), 0) == nil {
			count++
		}
		acknowledgedCounts <- count
	}()
	c.waitForVolume("db", "confirmed writes", func(v *volume) bool { return v.GetConfirmedSequence() > 1 })
	c.runLocal("partition", "east")
	c.runLocal("kill", "east")
	host.stopProcess(signal)
	host.startProcess()
	admin, acknowledgedCount := c.openClient(), <-acknowledgedCounts
	waitUntil(t, "the report has the lost writes", func() error {
		response, err := admin.ListFailovers(t.Context(), &epochvolv1.ListFailoversRequest{})
		for _, failover := range response.GetFailovers() {
			if failover.GetLastSurvivingSequence()+failover.GetMinLostWriteCount() >= acknowledgedCount {
				t.Logf("%d of %d writes are lost", failover.GetMinLostWriteCount(), acknowledgedCount)
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("%d writes were acknowledged, and the failovers are {%v}", acknowledgedCount, response))
	})
}
