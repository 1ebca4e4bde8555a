package attach

import (
	"context"
	"encoding/json"
	"path/filepath"
	"time"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/atomicfile"
)

// A failover can lose the writes of a device that has ended, and the host may have their only list.
// So the host follows each such device until the outcome is known, also across its own restart.

// followEndedDevice reports and logs the device's lost writes in the background.
func (h *Host) followEndedDevice(device *client.Device) {
	h.endedDevices.Store(device, nil)
	logger := h.opener.logger.With("attachment", device.GetName())
	go func() {
		defer h.endedDevices.Delete(device)
		<-device.GetSettledChannel()
		for {
			err := device.WaitUntilLossReported(context.Background())
			if err != nil {
				logger.Warn("reporting the lost writes failed", "error", err)
			}
			if connect.CodeOf(err) != connect.CodeUnavailable {
				break
			}
			time.Sleep(resumeRetryDelay)
		}
		if lostWrites, isComplete := device.GetLostWrites(); len(lostWrites) > 0 || !isComplete {
			logger.Warn("acknowledged writes may be lost", "lost_write_count", len(lostWrites), "is_complete", isComplete)
		}
	}()
}

// saveJournals requires that every entry has ended.
func (h *Host) saveJournals() error {
	journals := []*client.SavedJournal{}
	for device := range h.endedDevices.Range {
		if journal := device.(*client.Device).SaveJournal(); journal != nil {
			journals = append(journals, journal)
		}
	}
	content, err := json.Marshal(journals)
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(filepath.Join(h.directory, journalFileName), content, 0o600)
}

// restoreJournals keeps the file in case this run is killed. A second restoration adds nothing to a report.
func (h *Host) restoreJournals() error {
	path := filepath.Join(h.directory, journalFileName)
	var journals []client.SavedJournal
	if isFound, err := loadJSON(path, &journals); !isFound {
		return err
	}
	for _, journal := range journals {
		h.followEndedDevice(h.opener.client.RestoreJournal(&journal))
	}
	return nil
}
