package nbd

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochvol/epochvol/internal/clock"
)

// The server logs slow requests while they wait. Their age is a number of scans, so a request
// reads no clock and sets no timer.
const (
	scanInterval = 250 * time.Millisecond
	// A request that waits for one second is seen by slowScanCount scans.
	slowScanCount = 4
	// A connection is logged again after repeatScanCount scans.
	repeatScanCount = 20
	// After a burst of maxSlowWarningCount warnings, the server logs one in each warningInterval.
	maxSlowWarningCount = 10
)

// The stages in which the server itself holds a request.
const (
	stageClosedPredecessor = "closed_predecessor"
	stageRequestLimits     = "request_limits"
	stageReceivePayload    = "receive_payload"
	stageWriteOrder        = "write_order"
	stageExport            = "export"
	stageSendReply         = "send_reply"
)

// StageFinder is an optional interface of an Export.
type StageFinder interface {
	// FindStage names what holds a submitted request, and returns when ctx ends at the latest.
	// request may complete and be recycled meanwhile, so it must only be compared.
	FindStage(ctx context.Context, request *Request, command Command) string
}

// requestWait is an element of a connection's list of waits, which is ordered by age.
// connection.mutex guards it.
type requestWait struct {
	previous, next *requestWait
	startScan      uint64
	stage          string
	header         requestHeader
	// request is nil unless stage is stageExport.
	request *Request
	// submitted contains request, once the export has it.
	submitted *serverRequest
}

// beginWait appends wait to the list. If it is there already, it only changes its stage.
func (c *connection) beginWait(wait *requestWait, stage string, header requestHeader, submitted *serverRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wait.stage, wait.header, wait.request, wait.submitted = stage, header, nil, submitted
	if submitted != nil {
		wait.request = &submitted.Request
	}
	if wait.next == nil {
		wait.startScan = c.server.scanCount.Load()
		wait.previous, wait.next = c.waits.previous, &c.waits
		wait.previous.next, c.waits.previous = wait, wait
	}
}

func (c *connection) endWait(wait *requestWait) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wait.unlinkWait()
}

func (w *requestWait) unlinkWait() {
	if w.next != nil {
		w.previous.next, w.next.previous = w.next, w.previous
		w.previous, w.next = nil, nil
	}
}

// findSlowWait returns a copy of the connection's oldest wait, if that is slow.
func (c *connection) findSlowWait(scan uint64) (wait requestWait, isSlow bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if oldest := c.waits.next; oldest != &c.waits && scan-oldest.startScan >= slowScanCount {
		return *oldest, true
	}
	return requestWait{}, false
}

// watchConnection includes c in the scans until stop is called.
func (s *Server) watchConnection(c *connection) (stop func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watched[c] = struct{}{}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.watched, c)
	}
}

// runScans runs outside the loop, so that it also reports a loop that has stalled.
func (s *Server) runScans(ctx context.Context) {
	// All servers of a process scan in one wakeup.
	timer := time.NewTimer(clock.GetTickDelay(scanInterval))
	defer timer.Stop()
	limiter := rate.NewLimiter(rate.Every(warningInterval), maxSlowWarningCount)
	var connections []*connection
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			timer.Reset(clock.GetTickDelay(scanInterval))
		}
		s.mutex.Lock()
		connections = slices.AppendSeq(connections[:0], maps.Keys(s.watched))
		s.mutex.Unlock()
		s.closeStalledConnections(connections)
		for _, c := range connections {
			c.enforceTransferTimeout()
			c.checkPausedPeer()
			c.updateTenant()
			c.socketMemory.restoreBuffers()
		}
		if s.reportSocketBytes != nil {
			s.reportSocketBytes(s.budget.getSocketBytes())
		}
		s.logSlowRequest(ctx, connections, limiter)
		clear(connections)
	}
}

// logSlowRequest logs the oldest slow request of the connections that were not logged recently.
func (s *Server) logSlowRequest(ctx context.Context, connections []*connection, limiter *rate.Limiter) {
	scan := s.scanCount.Add(1)
	var selected *connection
	var oldest requestWait
	slowCount := 0
	for _, c := range connections {
		wait, isSlow := c.findSlowWait(scan)
		if !isSlow {
			continue
		}
		slowCount++
		if scan >= c.nextWarningScan && (selected == nil || wait.startScan < oldest.startScan) {
			selected, oldest = c, wait
		}
	}
	if selected == nil || !limiter.Allow() {
		return
	}
	selected.nextWarningScan = scan + repeatScanCount
	s.logger.Warn("slow NBD request", "stage", selected.findStage(ctx, &oldest),
		"min_duration", time.Duration(scan-oldest.startScan-1)*scanInterval,
		"command", commandNames[oldest.header.command], "offset", oldest.header.offset,
		"length", oldest.header.length, "export", selected.exportName,
		"address", fmt.Sprint(selected.socket.RemoteAddr()), "slow_connection_count", slowCount)
}

func (c *connection) findStage(ctx context.Context, wait *requestWait) string {
	finder, canFindStage := c.export.(StageFinder)
	if wait.stage != stageExport || !canFindStage {
		return wait.stage
	}
	ctx, cancel := context.WithTimeout(ctx, scanInterval)
	defer cancel()
	return finder.FindStage(ctx, wait.request, wait.header.command)
}

var commandNames = map[Command]string{
	CommandRead: "read", CommandWrite: "write", CommandFlush: "flush", CommandTrim: "trim",
	CommandWriteZeroes: "write_zeroes", CommandBlockStatus: "block_status",
}
