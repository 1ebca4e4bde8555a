package attach

import (
	"context"
	"errors"
	"math"
	"net/netip"
	"time"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
)

// A crash of the machine loses the position files. So while an entry serves, the state file has a
// bound instead of its position: an epoch that is known to have each write acknowledged before it.
// Only a later epoch can lack a write, and without the position the host cannot tell whether it does.

const (
	// unknownSequence marks a client.WritePosition as a bound.
	unknownSequence = math.MaxUint64
	// A bound that is outdated by up to boundUpdateInterval can only cause a needless refusal.
	boundUpdateInterval = time.Second
)

var errPositionLost = errors.New("this host has lost the position of its newest write, as in a crash of its machine, " +
	"and cannot prove that the volume's new epoch has that write: reboot or remount its clients, and add it again")

// setPositionBound reports whether it has changed r. A device enters no epoch that lacks one of its writes.
func (r *record) setPositionBound(volume *client.Device, bootID string) (isChanged bool) {
	identity := volume.GetJournalIdentity()
	bound := client.WritePosition{Generation: identity.Generation, Epoch: identity.Epoch, Sequence: unknownSequence}
	isChanged = r.NewestWrite != bound || r.BootID != bootID
	r.NewestWrite, r.BootID, r.LastEpoch = bound, bootID, bound.Epoch
	return isChanged
}

// savePositionBound must precede the first write of volume.
func (e *entry) savePositionBound(volume *client.Device) {
	e.host.mutex.Lock()
	isChanged := e.setPositionBound(volume, e.host.bootID)
	e.isBoundTracked = true
	e.host.mutex.Unlock()
	if isChanged {
		e.saveRecord()
	}
}

// restorePositionBound follows a kill. The killed run may have acknowledged a device's writes before
// it had replaced the position of the last stop by a bound. A record of 77829a80 has no LastEpoch.
func (r *record) restorePositionBound(bootID string) {
	if r.NewestWrite.Sequence != unknownSequence && r.LastEpoch != 0 {
		r.NewestWrite.Epoch, r.NewestWrite.Sequence, r.BootID = r.LastEpoch, unknownSequence, bootID
	}
}

// startBoundUpdates saves the state after a bound has changed or isSaveDue was set, until stopUpdates returns.
func (h *Host) startBoundUpdates() (stopUpdates func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for clock.SleepFor(ctx, boundUpdateInterval) {
			if !h.updatePositionBounds() {
				continue
			}
			if err := h.saveState(); err != nil {
				h.opener.logger.Warn("saving the state failed", "error", err)
			}
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

func (h *Host) updatePositionBounds() (isChanged bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isChanged, h.isSaveDue = h.isSaveDue, false
	for _, e := range h.entries {
		if e.isBoundTracked && e.setPositionBound(e.proxy.Device, h.bootID) {
			isChanged = true
		}
	}
	return isChanged
}

// refreshEpoch precedes checkPositionBound, since the first connection can be to a later epoch than
// the description with which the volume was opened. After an error, the attachment can be resumed.
func refreshEpoch(ctx context.Context, proxy *Proxy) error {
	if _, err := proxy.Device.RefreshSize(ctx); err != nil {
		proxy.Device.SuspendAttachment()
		// The next attempt finds any cause that is permanent.
		return errors.Join(errors.New(err.Error()), proxy.listener.Close())
	}
	return nil
}

// checkPositionBound refuses volume if it has left the epoch of bound, and a client's cache may have survived.
func (e *entry) checkPositionBound(volume *client.Device, bound client.WritePosition) error {
	if hasRebooted := e.BootID != e.host.bootID; hasRebooted && !e.acceptsRemoteClients() {
		return nil
	}
	if present := volume.GetJournalIdentity(); present.Generation == bound.Generation && present.Epoch > bound.Epoch {
		return errPositionLost
	}
	return nil
}

// acceptsRemoteClients requires the bound address, which has no host name.
func (t Target) acceptsRemoteClients() bool {
	address, err := netip.ParseAddrPort(t.Address)
	return err == nil && !address.Addr().IsLoopback()
}
