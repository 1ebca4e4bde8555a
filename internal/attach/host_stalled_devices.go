package attach

import (
	"context"
	"errors"
	"time"
)

type endStalledRequest struct {
	StallTimeout time.Duration `json:"stall_timeout_nanoseconds"`
}

// EndStalledDevices is for a shutdown. The host of directory fails the I/O of each device that is not
// served, or has waited stallTimeout for any reply. Its next run resumes those attachments.
func EndStalledDevices(ctx context.Context, directory string, stallTimeout time.Duration) error {
	_, err := callHost[struct{}](ctx, directory, endStalledPath, endStalledRequest{StallTimeout: stallTimeout})
	return err
}

func (h *Host) endStalledDevices(_ context.Context, request endStalledRequest) (_ struct{}, err error) {
	stalled := mapEntries(h, func(e *entry) *entry {
		if e.isDeviceStalled(request.StallTimeout) {
			return e
		}
		return nil
	})
	for _, e := range stalled {
		if e == nil || h.reserveName(e.Name) != nil { // A removal disconnects the device too.
			continue
		}
		// An entry that still served would take the disconnection for a permanent failure.
		e.cancel(errRemoved)
		<-e.done
		e.recordError(errors.New("the device was stalled during a shutdown"), nil)
		err = errors.Join(err, e.disconnectDevice())
		h.mutex.Lock()
		e.device = nil
		h.mutex.Unlock()
		h.releaseName(e.Name)
	}
	return struct{}{}, err
}

// isDeviceStalled requires Host.mutex.
func (e *entry) isDeviceStalled(stallTimeout time.Duration) bool {
	if e.device == nil || e.Failure != "" {
		return false
	}
	return e.proxy == nil || e.proxy.Device != nil && e.proxy.Device.GetStallDuration() >= stallTimeout
}
