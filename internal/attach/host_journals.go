package attach

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"time"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/atomicfile"
)

// A failover can lose the writes of a device that has ended, and the host may have their only list.
// So the host follows each such device until the outcome is known, also across its own restart.
// A stop saves the lists in the host's directory. After a kill, the journal files have them.

func (h *Host) getJournalPath(device *client.Device) string {
	return filepath.Join(h.getPositionDirectory(), fmt.Sprintf("%016x%s", device.GetJournalIdentity().ClientID, journalFileSuffix))
}

// trackJournal keeps the journal file of device current, until stopTracking. followEndedDevice removes the file.
func (h *Host) trackJournal(device *client.Device) (stopTracking func(), err error) {
	logger := h.opener.logger.With("attachment", device.GetName())
	file, err := createJournalFile(h.getJournalPath(device), device.GetJournalIdentity(), logger)
	if err != nil {
		return nil, err
	}
	device.WatchJournal(file)
	return func() {
		device.WatchJournal(nil)
		file.unmapRing()
	}, nil
}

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
		if err := removeIfPresent(h.getJournalPath(device)); err != nil {
			logger.Warn("removing the list of unconfirmed writes failed", "error", err)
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

// restoreJournals keeps the files in case this run is killed. A second restoration adds nothing to a report.
func (h *Host) restoreJournals() error {
	var journals []*client.SavedJournal
	if _, err := loadJSON(filepath.Join(h.directory, journalFileName), &journals); err != nil {
		return err
	}
	paths, err := filepath.Glob(filepath.Join(h.positionDirectory, "*"+journalFileSuffix))
	if err != nil {
		return err
	}
	for _, path := range paths {
		journal, err := loadJournalFile(path)
		if err != nil { // The old owner has those writes too, so this need not stop the attachments.
			h.opener.logger.Warn("a list of unconfirmed writes is lost", "error", err)
			continue
		}
		journals = append(journals, journal)
	}
	isRestored := map[uint64]bool{} // A kill during a stop leaves both files.
	for _, journal := range journals {
		if !isRestored[journal.ClientID] {
			isRestored[journal.ClientID] = true
			h.followEndedDevice(h.opener.client.RestoreJournal(journal))
		}
	}
	return nil
}
