package e2e_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/client"
)

// lostWriteEntry holds the fields that the lists of `attach`, `failover show` and `failover export` share, and data_offset.
type lostWriteEntry struct {
	Sequence   uint64 `json:"sequence"`
	Offset     uint64 `json:"offset"`
	Length     uint64 `json:"length"`
	DataOffset uint64 `json:"data_offset"`
}

type lostWriteList struct {
	State      string           `json:"state"`
	IsComplete bool             `json:"is_complete"`
	LostWrites []lostWriteEntry `json:"lost_writes"`
}

// listMissingWrites reads the volume, and returns the writes that were acknowledged and are not in it.
func (w *appendWriter) listMissingWrites(name string) (missingWrites []lostWriteEntry) {
	w.cluster.t.Helper()
	uri := w.cluster.waitForVolume(name, "a second generation", func(v *volume) bool { return v.GetGeneration() == 2 && v.GetIsServing() }).GetUri()
	for index := w.countSurvivingWrites(uri); index < w.acknowledgedCount.Load(); index++ {
		missingWrites = append(missingWrites, lostWriteEntry{Sequence: uint64(index) + 1, Offset: uint64(index) * extentBytes, Length: extentBytes})
	}
	if len(missingWrites) == 0 {
		w.cluster.t.Fatalf("volume %s has lost no write, so the test cannot compare any list", name)
	}
	return missingWrites
}

// checkReportAndExport checks that the complete report and its export hold missingWrites, and at most the one unanswered write besides.
func (c *testCluster) checkReportAndExport(name string, missingWrites []lostWriteEntry) {
	t := c.t
	t.Helper()
	report := runJSON[lostWriteList](c, "failover", "show", name)
	extraCount := len(report.LostWrites) - len(missingWrites)
	if report.State != "complete" || extraCount < 0 || extraCount > 1 || !slices.Equal(report.LostWrites[:len(missingWrites)], missingWrites) {
		t.Fatalf("the report of %s is %+v, expected a complete one with %+v", name, report, missingWrites)
	}
	t.Logf("volume %s: %d acknowledged writes are missing, and the report lists %d", name, len(missingWrites), len(report.LostWrites))

	outputDirectory := t.TempDir()
	c.runCommand("failover", "export", name, "--dir", outputDirectory)
	manifest, manifestError := os.ReadFile(filepath.Join(outputDirectory, "manifest.json"))
	data, err := os.ReadFile(filepath.Join(outputDirectory, "data.bin"))
	requireSuccess(t, errors.Join(manifestError, err))
	exportedWrites := decodeJSON[lostWriteList](t, string(manifest)).LostWrites
	if len(exportedWrites) != len(report.LostWrites) || len(data) != len(exportedWrites)*extentBytes {
		t.Fatalf("the export of %s has %d writes and %d bytes, expected %d writes", name, len(exportedWrites), len(data), len(report.LostWrites))
	}
	for _, entry := range exportedWrites {
		if !bytes.Equal(data[entry.DataOffset:][:entry.Length], buildAppendedExtent(int64(entry.Offset/extentBytes))) {
			t.Errorf("the exported data of %+v differs from what was written", entry)
		}
	}
}

func TestReportAndClientsListTheSameLostWrites(t *testing.T) {
	c := startCluster(t)
	load := c.startEastLoad()
	c.createVolume("device", "1GiB", "east")
	attached := c.createAttachment()
	device, err := c.openClient().OpenDevice(t.Context(), "device")
	requireSuccess(t, err)
	defer device.Close()
	attachWriter := attached.startWriter()
	deviceWriter := c.startAppendWriter(func(_ context.Context, data []byte, offset uint64) error {
		_, err := device.WriteAt(data, int64(offset))
		return err
	})
	load.runPastLossWindow()
	load.injectFault("east", "partition", "east")
	reportDuration(t, "recovery time", load.waitForFailover("east"), recoveryTarget)

	// Both clients list their lost writes while east is still unreachable.
	attachList := decodeJSON[lostWriteList](t, attached.readLine())
	if attachError, writeError := attached.command.Wait(), attachWriter.waitForEnd(); attachError == nil || writeError == nil {
		t.Errorf("attach ended with %v and its client with %v, expected two errors", attachError, writeError)
	}
	if err := deviceWriter.waitForEnd(); !errors.Is(err, client.ErrGenerationChanged) {
		t.Errorf("the device's write failed with %v, expected %v", err, client.ErrGenerationChanged)
	}
	deviceWrites, isComplete := device.GetLostWrites()
	deviceList := lostWriteList{IsComplete: isComplete}
	for _, write := range deviceWrites {
		deviceList.LostWrites = append(deviceList.LostWrites, lostWriteEntry{Sequence: write.Sequence, Offset: write.Offset, Length: write.Length})
	}
	missingWrites := map[string][]lostWriteEntry{"attached": attachWriter.listMissingWrites("attached"), "device": deviceWriter.listMissingWrites("device")}
	requireSuccess(t, device.WaitUntilLossReported(t.Context()))
	for name, list := range map[string]lostWriteList{"attached": attachList, "device": deviceList} {
		if !list.IsComplete || !slices.Equal(list.LostWrites, missingWrites[name]) {
			t.Errorf("the client of %s lists %+v, expected a complete list of %+v", name, list, missingWrites[name])
		}
		if report := runJSON[lostWriteList](c, "failover", "show", name); report.State != "open" || !slices.Equal(report.LostWrites, missingWrites[name]) {
			t.Errorf("the report of %s is %+v, expected an open one with its client's list", name, report)
		}
	}
	c.tryCommand("failover", "export", "attached", "--dir", t.TempDir()).expectError(t, "is open")

	c.runLocal("heal")
	c.waitUntilActive("east")
	// The saved writes must outlast the processes that saved them.
	c.runLocal("kill", "east-1", "east-2")
	c.waitForRegistration("east-1")
	c.waitForRegistration("east-2")
	for name, writes := range missingWrites {
		c.checkReportAndExport(name, writes)
	}
	if result, _ := load.stopAndCheck(failoverPromises...); result.OpenReportCount != 0 {
		t.Errorf("%d reports are not itemized, expected 0", result.OpenReportCount)
	}
}

// With the home region and the witness gone, nothing shows that the standby has the whole log.
func TestForcedPromotionShowsTheLossAndAsksFirst(t *testing.T) {
	c := startCluster(t)
	writer := c.startAppendWriter(c.dialExport(c.createVolume("db", "1GiB", "east", "--standby", "west")).WriteData)
	c.waitUntilRedundant()
	witness := c.getVolume("db").GetWitnessNode()
	// Only the witness confirms the last writes.
	c.runLocal("partition", "east", "west")
	c.waitForVolume("db", "protection degraded", func(v *volume) bool { return v.GetProtection() == "degraded" })
	writer.waitForProgress()
	c.runLocal("kill", "east", witness)
	c.runLocal("heal")
	if writer.waitForEnd() == nil {
		t.Error("the writer had no error, expected a closed connection")
	}
	c.waitForVolume("db", "the advice to force the promotion", func(v *volume) bool {
		return strings.Contains(v.GetBlockedReason(), "--force") && v.GetProtection() == "unknown"
	})

	c.tryCommand("volume", "promote", "db").expectError(t, "--force")
	unconfirmed := c.tryCommand("volume", "promote", "db", "--force")
	for _, expectedText := range []string{"Last surviving sequence", "Void guarantee", witness, "not confirmed"} {
		unconfirmed.expectError(t, expectedText)
	}
	c.expectNoFailover()

	c.runCommand("volume", "promote", "db", "--force", "--yes")
	report, missingWrites := c.getFailover("db"), writer.listMissingWrites("db")
	if len(report.GetVoidGuarantees()) == 0 || report.GetLastSurvivingSequence()+1 != missingWrites[0].Sequence {
		t.Errorf("the report is {%v}, expected void guarantees and a loss from sequence %d on", report, missingWrites[0].Sequence)
	}
	t.Logf("the forced promotion lost %d acknowledged writes", len(missingWrites))

	// The returning replicas hold the lost writes, which must not reappear.
	c.runLocal("start", "east", witness)
	c.waitUntilActive("east")
	c.runCommand("region", "failback", "east")
	if writes := writer.listMissingWrites("db"); !slices.Equal(writes, missingWrites) {
		t.Errorf("after the failback the missing writes are %+v, expected %+v", writes, missingWrites)
	}
	c.verifyVolumes()
}
