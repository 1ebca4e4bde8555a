package e2e_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/test/knownissue"
)

func TestHostListsWritesThatWereUnconfirmedAtItsRestart(t *testing.T) {
	_, checkReport := loseWritesDuringRestart(t, func(host *testHost) { host.stopProcess(syscall.SIGTERM) })
	waitUntil(t, "the report has the lost writes", checkReport)
}

func TestHostListsWritesThatWereUnconfirmedAtItsKill(t *testing.T) {
	_, checkReport := loseWritesDuringRestart(t, func(host *testHost) { host.stopProcess(syscall.SIGKILL) })
	waitUntil(t, "the report has the lost writes", checkReport)
}

func TestHostListsWritesThatWereUnconfirmedAtItsMachinesCrash(t *testing.T) {
	c, checkReport := loseWritesDuringRestart(t, func(host *testHost) {
		host.stopProcess(syscall.SIGKILL)
		sharedDirectory, err := os.Readlink(filepath.Join(host.directory, "positions"))
		requireSuccess(t, errors.Join(err, os.RemoveAll(sharedDirectory)))
	})
	c.waitForVolume("db", "a new generation", func(v *volume) bool { return v.GetGeneration() > 1 })
	time.Sleep(3 * time.Second) // A host lists its volumes twice a second.
	knownissue.ExpectFailure(t, "A crash of a host's machine loses its list of unconfirmed writes", checkReport(),
		"writes were acknowledged")
}

// loseWritesDuringRestart calls stopHost after the region's loss. checkReport requires that the report has every lost write.
func loseWritesDuringRestart(t *testing.T, stopHost func(*testHost)) (_ *testCluster, checkReport func() error) {
	c := startCluster(t, "--nodes-per-region", "1", "--region-timeout", shortRegionTimeout)
	c.createVolume("db", "1GiB", "east")
	c.waitUntilProtected()
	host := c.startHost()
	guest := c.dialExport(host.addAttachment("db"))
	writeText(t, guest, "first")
	acknowledgedCounts := make(chan uint64, 1)
	go func() {
		count := uint64(2) // Those of writeText.
		for guest.WriteData(t.Context(), make([]byte, blockBytes), 0) == nil {
			count++
		}
		acknowledgedCounts <- count
	}()
	c.waitForVolume("db", "confirmed writes", func(v *volume) bool { return v.GetConfirmedSequence() > 1 })
	c.runLocal("partition", "east")
	writeText(t, guest, "only in east") // So the failover always loses a write.
	c.runLocal("kill", "east")
	stopHost(host)
	host.startProcess()
	admin, acknowledgedCount := c.openClient(), <-acknowledgedCounts
	return c, func() error {
		response, err := admin.ListFailovers(t.Context(), &epochvolv1.ListFailoversRequest{})
		for _, failover := range response.GetFailovers() {
			if failover.GetLastSurvivingSequence()+failover.GetMinLostWriteCount() >= acknowledgedCount {
				t.Logf("%d of %d writes are lost", failover.GetMinLostWriteCount(), acknowledgedCount)
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("%d writes were acknowledged, and the failovers are {%v}", acknowledgedCount, response))
	}
}
