package nbd

import (
	"net"
	"sync"
	"time"

	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/socketio"
)

const (
	// maxUnsentBytes is the output that a socket may hold without a request that is charged for it.
	maxUnsentBytes = 16 << 10
	// With maxUnsentBytes, large reads are a quarter slower. So a batch of minBulkBatchBytes raises
	// the limit to maxBulkUnsentBytes, if the connection's share permits.
	minBulkBatchBytes, maxBulkUnsentBytes = 256 << 10, 2 << 20
	// A write of bulkWindowBytes opens the window that far, since the initial one ends slow start early.
	bulkWindowBytes = 128 << 10
	// baseSocketBytes is the kernel's memory that any connection may fill.
	baseSocketBytes = network.InitialNBDReceiveBytes + maxUnsentBytes
	// A receive buffer gets its size back after restoreScanCount scans without a pause.
	restoreScanCount = 4
	// minRetransmissionBytes is the smallest step of admitRetransmission.
	minRetransmissionBytes = 256 << 10
)

// socketMemory bounds the kernel's buffers of one connection. A receive buffer fills only while
// the connection is paused, so only then is it charged. The socket options fail only on a closed
// socket or an old kernel, so their errors are ignored.
type socketMemory struct {
	budget *connectionBudget
	// socket is nil unless the connection is a polled TCP socket.
	socket socketio.PolledSocket
	// uncheckedBytes is the output since the socket was last seen drained. It belongs to the sender.
	uncheckedBytes int
	// hasBulkWindow belongs to the receiver.
	hasBulkWindow bool

	mutex    sync.Mutex
	isPaused bool
	// inputDueTime is when the client's TCP will have repeated the input that a pause has dropped.
	// Until then, missing input or a closed window is not the client's delay.
	inputDueTime time.Time
	// tunedBytes is the size of the receive buffer before it was shrunk, or 0.
	tunedBytes        int
	unpausedScanCount int
	// earlierDropCount is the segments that the kernel had dropped before the buffer was shrunk.
	earlierDropCount uint32
	// readAheadBytes is the size of the readAheadBuffer, which then holds all undecoded input.
	readAheadBytes int
	// admittedBytes is the input for which admitRetransmission has sized the buffer in this pause, or 0.
	admittedBytes int
	// isBulk means that maxBulkUnsentBytes is charged, and hasBulkBatch that it was used since the last scan.
	isBulk, hasBulkBatch bool
}

func newSocketMemory(c *connection) *socketMemory {
	return &socketMemory{budget: c.budget, socket: limitUnsentBytes(c.socket)}
}

// limitUnsentBytes applies maxUnsentBytes. It returns nil unless connection is a polled TCP socket.
func limitUnsentBytes(connection net.Conn) socketio.PolledSocket {
	socket, isPolled := connection.(socketio.PolledSocket)
	if !isPolled || network.LimitUnsentBytes(socket, maxUnsentBytes) != nil {
		return nil
	}
	return socket
}

// prepareInput is called once a write has its memory.
func (m *socketMemory) prepareInput(payloadBytes uint32) {
	if m.socket == nil || m.hasBulkWindow || payloadBytes < bulkWindowBytes {
		return
	}
	m.hasBulkWindow = true
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.tunedBytes == 0 {
		_ = network.RestoreReceiveBuffer(m.socket, bulkWindowBytes)
	}
}

// prepareOutput is called before a batch is sent.
func (m *socketMemory) prepareOutput(byteCount int) {
	m.uncheckedBytes += byteCount
	if m.socket == nil || byteCount < minBulkBatchBytes {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasBulkBatch = true
	if !m.isBulk && m.budget.acquireAmount(resourceOutputBytes, maxBulkUnsentBytes) {
		m.isBulk = true
		_ = network.LimitUnsentBytes(m.socket, maxBulkUnsentBytes)
	}
}

// checkOutputDrained returns socketio.ErrWouldBlock while the unsent output exceeds its limit.
// The kernel applies that limit only between packets, which take up to 64 KiB.
func (m *socketMemory) checkOutputDrained() error {
	// The kernel reports a socket as writable below half of the limit.
	if m.socket == nil || m.uncheckedBytes < maxUnsentBytes/2 {
		return nil
	}
	err := m.socket.CheckWritable()
	if err == nil {
		m.uncheckedBytes = 0
	}
	return err
}

// beginPause charges the input that can accumulate while the connection is not read.
// Beyond the connection's share, it shrinks the receive buffer.
func (m *socketMemory) beginPause(undecodedBytes int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isPaused, m.unpausedScanCount = true, 0
	m.budget.addPausedCount(1)
	if m.socket == nil || m.readAheadBytes > 0 {
		return
	}
	sizeBytes, _ := network.GetReceiveBuffer(m.socket)
	isWithinShare := m.budget.setInputBytes(undecodedBytes + sizeBytes)
	if isWithinShare {
		return
	}
	equalBytes := m.budget.getEqualInputBytes()
	if m.tunedBytes == 0 {
		m.earlierDropCount, _ = network.CountDroppedSegments(m.socket)
	}
	if equalBytes < sizeBytes && network.ShrinkReceiveBuffer(m.socket, equalBytes) == nil {
		m.tunedBytes = max(m.tunedBytes, sizeBytes)
		unreadBytes, _ := network.CountUnreadBytes(m.socket)
		m.budget.setInputBytes(undecodedBytes + max(equalBytes, unreadBytes))
	}
}

func (m *socketMemory) endPause() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isPaused = false
	m.budget.addPausedCount(-1)
	m.budget.setInputBytes(m.readAheadBytes)
	if m.socket == nil {
		return
	}
	if m.admittedBytes > 0 {
		m.admittedBytes = 0
		m.budget.releaseResource(resourceRetransmissionBytes)
	}
	m.extendInputDueTime()
}

// chargeReadAhead replaces the charge for the connection's input. A sizeBytes of 0 releases it.
func (m *socketMemory) chargeReadAhead(sizeBytes int) (isWithinShare bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readAheadBytes = sizeBytes
	return m.budget.setInputBytes(sizeBytes) || sizeBytes <= network.InitialNBDReceiveBytes
}

func (m *socketMemory) extendInputDueTime() {
	if delay, _ := network.GetRetransmissionDelay(m.socket); delay > max(time.Until(m.inputDueTime), 0) {
		m.inputDueTime = time.Now().Add(delay)
	}
}

// getInputDelay returns the time until inputDueTime, or 0.
func (m *socketMemory) getInputDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(time.Until(m.inputDueTime), 0)
}

// restoreBuffers is called in each scan.
func (m *socketMemory) restoreBuffers() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.restoreUnsentLimit()
	m.restoreReceiveBuffer()
	m.admitRetransmission()
}

// admitRetransmission ends a deadlock. TCP takes the client's window even from a segment that it drops, and
// then ignores updates with a lower sequence number (SND.WL1). If that window was closed, no reply is sent
// until the dropped input is accepted, and the pause may wait for those replies.
func (m *socketMemory) admitRetransmission() {
	isShrunk := m.isPaused && m.admittedBytes < m.tunedBytes
	if !isShrunk || !network.IsPeerWindowClosed(m.socket, scanInterval) || !network.IsRefusingInput(m.socket) {
		return
	}
	unreadBytes, _ := network.CountUnreadBytes(m.socket)
	stepBytes := max(unreadBytes/4, minRetransmissionBytes)
	if m.budget.acquireAmount(resourceRetransmissionBytes, int64(stepBytes)) {
		m.admittedBytes = max(m.admittedBytes, unreadBytes) + stepBytes
		_ = network.RestoreReceiveBuffer(m.socket, m.admittedBytes)
	} else if m.admittedBytes > 0 {
		return // A client that has had its share counts as stalled, so that the waiting ones get their turn.
	}
	m.extendInputDueTime()
}

// isReceivingRetransmission reports whether input still arrives in the space that admitRetransmission has added.
// The window can stay closed until the last dropped segment, whatever the rate of the client's TCP.
func (m *socketMemory) isReceivingRetransmission() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.admittedBytes == 0 {
		return false
	}
	silence, err := network.GetReceiveSilence(m.socket)
	return err == nil && silence < stallTimeout
}

func (m *socketMemory) restoreUnsentLimit() {
	if !m.isBulk || m.hasBulkBatch {
		m.hasBulkBatch = false
		return
	}
	// After an error the socket is closed, and closeAccount releases the charge.
	if byteCount, err := network.CountUnacknowledgedBytes(m.socket); err == nil && byteCount == 0 {
		m.isBulk = false
		_ = network.LimitUnsentBytes(m.socket, maxUnsentBytes)
		m.budget.releaseResource(resourceOutputBytes)
	}
}

func (m *socketMemory) restoreReceiveBuffer() {
	if m.tunedBytes == 0 || m.isPaused {
		return
	}
	// A connection that awaits a retransmission has had no opportunity to be paused again.
	// Any other still has its large window, and the small buffer would drop its next burst.
	dropCount, _ := network.CountDroppedSegments(m.socket)
	isRetransmissionDue := dropCount != m.earlierDropCount && time.Now().Before(m.inputDueTime)
	if isRetransmissionDue && !network.HasRecentTraffic(m.socket, scanInterval) {
		return
	}
	m.unpausedScanCount++
	if m.unpausedScanCount >= restoreScanCount {
		_ = network.RestoreReceiveBuffer(m.socket, m.tunedBytes)
		m.tunedBytes = 0
	}
}

// setInputBytes charges what exceeds the initial receive buffer, even beyond the connection's share.
func (b *connectionBudget) setInputBytes(byteCount int) (isWithinShare bool) {
	b.server.mutex.Lock()
	defer b.server.mutex.Unlock()
	chargedBytes := int64(max(byteCount-network.InitialNBDReceiveBytes, 0))
	b.addAmount(resourceInputBytes, chargedBytes-b.used[resourceInputBytes])
	return b.isWithinShare(resourceInputBytes, 0)
}

// getEqualInputBytes divides half of the capacity among the tenants, and then among their connections.
func (b *connectionBudget) getEqualInputBytes() int {
	s := b.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tenantBytes := s.capacity[resourceInputBytes] / 2 / int64(len(s.tenants))
	return network.InitialNBDReceiveBytes + int(tenantBytes/b.getTenant().used[resourceConnections])
}

// getSocketBytes returns the kernel's memory that the connections can fill at present.
func (s *serverBudget) getSocketBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.used[resourceConnections]*baseSocketBytes + s.used[resourceInputBytes] + s.used[resourceOutputBytes] +
		s.used[resourceRetransmissionBytes]
}
