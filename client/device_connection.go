package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/nbd"
)

const (
	// The delay between attempts to find the owner is a tenth of the outage so far, within these bounds.
	minReconnectDelay = 25 * time.Millisecond
	maxReconnectDelay = 500 * time.Millisecond
	// A mirror replaces a failed owner within promotionTime. Until then the upper bound is lower.
	promotionTime           = 10 * time.Second
	promotionReconnectDelay = 100 * time.Millisecond
	// handshakeTimeout exceeds the time for which an owner may hold a handshake.
	handshakeTimeout = 15 * time.Second
	// silenceTimeout replaces a connection that answers nothing although its owner is unchanged.
	// TCP would retransmit into a broken path for a quarter of an hour.
	silenceTimeout = 30 * time.Second
)

func getReconnectDelay(outage time.Duration) time.Duration {
	delay := max(outage/10, minReconnectDelay)
	if outage < promotionTime {
		return min(delay, promotionReconnectDelay)
	}
	return min(delay, maxReconnectDelay)
}

// followOwner connects to the last known URI, again and again, until the device ends. It never
// waits for a controller. The URI names the generation, so no owner of another generation accepts it.
func (d *Device) followOwner() {
	for {
		ctx, cancel := context.WithCancel(context.Background())
		d.mutex.Lock()
		d.attemptContext, d.cancelAttempt = ctx, cancel
		uri, ownerName, failure := d.uri, d.ownerName, d.failure
		d.mutex.Unlock()
		d.completeCanceledRequests()
		if failure != nil {
			cancel()
			d.finishDevice(failure)
			return
		}

		startTime := time.Now()
		connection, err := d.dialOwner(ctx, uri, ownerName, false)
		if err == nil {
			for ; connection != nil; connection = d.awaitReplacement() {
				d.prepareConnection(ctx, connection)
				d.useConnection(ctx, connection)
			}
			// An owner that accepts connections only to end them is not redialed without a delay.
			time.Sleep(minReconnectDelay - time.Since(startTime))
		} else {
			d.mutex.Lock()
			if errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrHeld) || errors.Is(err, ErrFenced) {
				d.failDevice(err)
			}
			if errors.Is(err, nbd.ErrUnavailable) {
				d.lastUnservedTime = time.Now()
			}
			if ctx.Err() == nil || d.lastDialError == nil {
				d.lastDialError = err
			}
			outage := time.Since(d.outageTime)
			d.mutex.Unlock()
			clock.SleepFor(ctx, getReconnectDelay(outage))
		}
		cancel()
	}
}

func (d *Device) dialOwner(ctx context.Context, uri, ownerName string, isReplacement bool) (*nbd.Client, error) {
	d.mutex.Lock()
	d.connectionCount++
	connectionNumber := d.connectionCount
	d.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	connection, err := nbd.DialOwner(ctx, uri, ownerName, d.client.network.GetNBDClientTLSConfig, nbd.DialOptions{
		SessionID:           d.sessionID,
		AttachmentID:        d.attachment.id,
		MinExcludingVersion: d.openedVersion + 1,
		ConnectionNumber:    connectionNumber,
		UseWriteNumbers:     true,
		MinResentSequence:   d.getMinResentSequence(isReplacement),
		UseForwarding:       d.attachment.isForwarding,
		AnswersFlushes:      d.attachment.isExclusive,
		UseNotices:          true,
		UseBlockStatus:      true,
		AdoptConnection:     d.client.wrapConnection,
	})
	if err != nil {
		return nil, err
	}
	switch info := connection.GetInfo(); {
	case !connection.HasSequences() || !connection.HasBlockStatus():
		err = errors.New("the server does not support the session option and block status")
	case info.IsReadOnly:
		err = errors.New("the export is read-only")
	case info.SizeBytes < d.getExportSize():
		err = fmt.Errorf("the export has sizeBytes=%d, expected at least %d", info.SizeBytes, d.getExportSize())
	default:
		return connection, nil
	}
	_ = connection.Close()
	return nil, fmt.Errorf("connect to %s: %w", uri, err)
}

func (d *Device) getExportSize() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.window.exportSizeBytes
}

// prepareConnection checks the clients whose writes are resent, which saves the owner's probe.
func (d *Device) prepareConnection(ctx context.Context, connection *nbd.Client) {
	d.mutex.Lock()
	d.lastConnection = connection
	clients := d.listWritingClients(1)
	d.mutex.Unlock()
	if d.attachment.isForwarding {
		confirmClients(ctx, connection, clients, nil)
	}
	d.completeCanceledRequests()
}

// useConnection sends the pending requests and then the new ones, until the connection or ctx ends.
// When it returns, the connection references no request.
func (d *Device) useConnection(ctx context.Context, connection *nbd.Client) {
	d.mutex.Lock()
	if ctx.Err() == nil {
		d.window.exportSizeBytes = connection.GetInfo().SizeBytes
		d.sizeBytes = max(d.sizeBytes, d.window.exportSizeBytes)
		if !isClosed(d.connected) {
			close(d.connected)
		}
		d.connection, d.lastReplyTime = connection, time.Now()
		d.window.firstUnsent, d.unansweredConfirmationCount = d.pending.Front(), 0
		d.sendRequests()
	}
	d.mutex.Unlock()

	silenceCheck := time.NewTicker(silenceTimeout / 3)
	defer silenceCheck.Stop()
	for isUsable := true; isUsable; {
		select {
		case <-silenceCheck.C:
			isUsable = !d.isSilent(silenceTimeout)
		case writeNumber := <-connection.GetProbeChannel():
			go d.answerProbe(ctx, connection, writeNumber)
		case <-connection.GetClosedChannel():
			isUsable = false
		case <-ctx.Done():
			isUsable = false
		}
	}

	d.mutex.Lock()
	d.window.observeSequence(connection.GetNoticeSequence())
	d.connection, d.outageTime = nil, time.Now()
	d.mutex.Unlock()
	_ = connection.Close()
	<-connection.GetClosedChannel()
}

func (d *Device) isSilent(timeout time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	mayBeLimited := time.Since(d.lastUnlimitedTime) > listTimeout
	if (mayBeLimited || d.connection.HasRecentTraffic(timeout)) && d.connection.IsServerReachable(timeout) {
		return false
	}
	return d.measureStall() >= timeout
}

// GetStallDuration returns for how long a request has been pending without a reply to any request.
func (d *Device) GetStallDuration() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.measureStall()
}

// measureStall requires d.mutex.
func (d *Device) measureStall() time.Duration {
	return min(d.getOldestRequestAge(time.Now()), time.Since(d.lastReplyTime))
}

// getOldestRequestAge requires d.mutex.
func (d *Device) getOldestRequestAge(now time.Time) time.Duration {
	if oldest := d.pending.Front(); oldest != nil {
		return now.Sub(oldest.Value.(*deviceRequest).submitTime)
	}
	return 0
}

func (d *Device) finishDevice(failure error) {
	d.mutex.Lock()
	var requests []*Request
	for d.pending.Len() > 0 {
		requests = append(requests, d.pending.Remove(d.pending.Front()).(*deviceRequest).original)
	}
	d.updateSettled()
	d.mutex.Unlock()
	for _, request := range requests {
		request.CompleteRequest(failure)
	}
	close(d.done)

	// A failover can still lose the unconfirmed writes, and only this device can list them.
	select {
	case <-d.settled:
	case <-d.client.closed:
	}
	unwatchDevice(d)
}

// updateSettled requires d.mutex.
func (d *Device) updateSettled() {
	if d.failure != nil && len(d.journal.records) == 0 && !isClosed(d.settled) {
		close(d.settled)
	}
}

// endGeneration ends the device, whose records no longer describe the volume. It requires d.mutex.
func (d *Device) endGeneration(format string, arguments ...any) {
	d.failDevice(fmt.Errorf("%w: %s", ErrGenerationChanged, fmt.Sprintf(format, arguments...)))
	d.journal.discardOldest(len(d.journal.records))
}

// endWithoutVolume ends a device that can no longer read its volume's forks, and therefore cannot
// rule out the loss of any write. It requires d.mutex.
func (d *Device) endWithoutVolume(reason string) {
	d.journal.hasUnlistedLoss = d.journal.hasWritten()
	d.endGeneration("volume %q %s", d.name, reason)
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// applyVolume acts on the cluster's description of the volume, which is nil if it does not exist.
// A description older than one already applied has no effect.
func (d *Device) applyVolume(volume *epochvolv1.Volume) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	defer d.updateSettled()
	switch {
	case isClosed(d.settled):
	case volume == nil:
		d.endWithoutVolume("was deleted, or moved to another tenant")
	case volume.GetId() != d.volumeID:
		d.endWithoutVolume("was deleted and created again")
	case volume.GetGeneration() < d.generation:
	case volume.GetGeneration() > d.generation:
		// This case precedes pruning: the new generation reuses the sequences of the lost writes.
		d.reportLostWrites(volume)
		d.endGeneration("volume %q went from generation %d to %d, in region %s",
			d.name, d.generation, volume.GetGeneration(), volume.GetRegion())
	case volume.GetEpoch() > d.epoch && d.journal.hasLostWrite(volume.GetForks()):
		d.reportLostWrites(volume)
		d.endGeneration("epoch %d of volume %q lacks acknowledged writes, although the cluster reports no loss: a disk was restored from a backup",
			volume.GetEpoch(), d.name)
	case d.failure == nil && d.attachment.isRemovedIn(volume):
		d.failDevice(createFencedError(volume))
	case volume.GetEpoch() >= d.epoch:
		d.journal.pruneConfirmed(volume.GetConfirmedSequence())
		d.window.observeSequence(volume.GetConfirmedSequence())
		if !volume.GetIsServing() { // This includes an event, which has no limits.
			d.lastUnservedTime = time.Now()
		} else if volume.GetMaxIops() == 0 && volume.GetMaxBandwidthBytes() == 0 {
			d.lastUnlimitedTime = time.Now()
		}
		if volume.GetIsServing() {
			d.maxIOPS, d.maxBandwidthBytes = volume.GetMaxIops(), volume.GetMaxBandwidthBytes()
		}
		hasMoved := volume.GetEpoch() != d.epoch || volume.GetUri() != d.uri
		// A server fixes a connection's size in the handshake.
		hasGrown := d.connection != nil && volume.GetIsServing() && volume.GetSizeBytes() > d.window.exportSizeBytes
		d.sizeBytes = max(d.sizeBytes, volume.GetSizeBytes())
		// After a redirect, the connection already belongs to the next epoch.
		isRedirected := d.connection != nil && volume.GetEpoch() == d.epoch+1 &&
			volume.GetUri() != d.uri && volume.GetUri() == d.connection.GetURI()
		if volume.GetEpoch() > d.epoch {
			d.forks = volume.GetForks()
		}
		d.uri, d.ownerName, d.epoch = volume.GetUri(), volume.GetNode(), volume.GetEpoch()
		if hasMoved && !isRedirected || hasGrown {
			d.outageTime = time.Now()
			d.cancelAttempt()
		}
	}
}
