package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/reactor"
)

const (
	dialTimeout    = 10 * time.Second
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
	// refusalCloseTimeout is how soon after an error reply a fenced owner closes the connection.
	refusalCloseTimeout = time.Second
	// fencingProbeDuration is how long the connections of an outdated generation stay open, so that the history has their replies.
	fencingProbeDuration = 2 * time.Second
)

// session is the set of connections to one owner. When one connection ends, all are replaced.
type session struct {
	// listing is the API's description when the session was dialed.
	listing     *epochvolv1.Volume
	connections []*connection
	// failureSignal receives a value when a connection has ended.
	failureSignal   chan struct{}
	pendingRequests sync.WaitGroup

	// volume.mutex guards the remaining fields.
	requestCount int
	// unclassifiedCount error replies, the first at firstErrorTime, become errors unless the session ends soon.
	unclassifiedCount uint64
	firstError        error
	firstErrorTime    time.Duration
}

type connection struct {
	id      uint32
	client  *nbd.Client
	session *session
}

// acquireConnection selects the connection of one request. It requires volume.mutex.
func (s *session) acquireConnection() *connection {
	s.pendingRequests.Add(1)
	s.requestCount++
	return s.connections[s.requestCount%len(s.connections)]
}

// closeConnections returns once every request of the detached session has completed.
func (s *session) closeConnections() {
	for _, c := range s.connections {
		_ = c.client.Close()
	}
	s.pendingRequests.Wait()
}

// superviseSessions keeps the volume connected to its owner until ctx ends. Within a generation it
// resends unanswered requests; each connection replaces its predecessor at the owner, so no
// earlier attempt can take effect afterwards.
func (v *volume) superviseSessions(ctx context.Context) {
	sessionID, redialDelay := client.GenerateID(), minRedialDelay
	previous := v.getListing()
	// outdated is the last listing of an ended generation whose successor has not been read back yet.
	var outdated *epochvolv1.Volume
	for dialCount := uint64(1); ctx.Err() == nil; dialCount++ {
		current, err := v.dialSession(ctx, sessionID, dialCount)
		if err != nil {
			err = v.replaceFencedAttachment(ctx, err)
			v.run.lastDialError.Store(&err)
			select {
			case <-ctx.Done():
			case <-v.listingSignal:
				redialDelay = minRedialDelay
			case <-time.After(redialDelay):
				redialDelay = min(2*redialDelay, maxRedialDelay)
			}
			continue
		}
		if current.listing.GetGeneration() != previous.GetGeneration() {
			v.abandonGeneration(previous, current.listing)
			outdated = previous
		}
		previous, redialDelay = current.listing, minRedialDelay
		v.attachSession(current)
		if outdated != nil && v.run.recorder != nil {
			outdatedListing := outdated
			v.run.startInspection(func() { v.inspectFailover(ctx, outdatedListing) })
		}
		outdated = nil
		v.waitUntilObsolete(ctx, current)
		v.endSession(ctx, current)
	}
}

func (v *volume) getListing() *epochvolv1.Volume {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.listing
}

// retryAtOwner calls read, which opens its own connection, until it succeeds or StopTimeout has
// passed. The volume can move at any time, so each attempt gets a new listing.
func (v *volume) retryAtOwner(ctx context.Context, read func(listing *epochvolv1.Volume) error) error {
	ctx, cancel := context.WithTimeout(ctx, v.run.options.StopTimeout)
	defer cancel()
	for delay := minRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		err := read(v.getListing())
		if err == nil || !clock.SleepFor(ctx, delay) {
			return err
		}
		_ = v.run.pollVolumes(ctx, []string{v.name}) // The last listing may still be valid.
	}
}

func (v *volume) dialSession(ctx context.Context, sessionID, dialCount uint64) (*session, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	v.mutex.Lock()
	s := &session{listing: v.listing, failureSignal: make(chan struct{}, v.set.ConnectionCount)}
	v.cancelDial = cancel
	v.mutex.Unlock()
	for index := range uint64(v.set.ConnectionCount) {
		options := nbd.DialOptions{SessionID: sessionID + index, ConnectionNumber: dialCount}
		options.AttachmentID, options.AnswersFlushes = v.getAttachmentID(), v.set.IsAttached
		c, err := v.run.dialConnection(ctx, s.listing, s.listing.GetUri(), "", options)
		if err != nil {
			s.closeConnections()
			return nil, err
		}
		c.session = s
		s.connections = append(s.connections, c)
		go func() {
			<-c.client.GetClosedChannel()
			s.failureSignal <- struct{}{}
		}()
	}
	return s, nil
}

// dialConnection opens uri, which is the listed volume or its snapshot, and records the connection.
func (r *Run) dialConnection(ctx context.Context, listing *epochvolv1.Volume, uri, snapshotName string, options nbd.DialOptions) (*connection, error) {
	dialTime := r.getTime()
	options.AdoptConnection = reactor.AdoptConnection
	nbdClient, err := nbd.DialOwner(ctx, uri, listing.GetNode(), r.network.GetNBDClientTLSConfig, options)
	if err != nil {
		return nil, err
	}
	c := &connection{id: r.connectionCount.Add(1), client: nbdClient}
	r.recordEvent(history.Event{Connection: &history.Connection{
		ID: c.id, Volume: listing.GetName(), Snapshot: snapshotName, Region: listing.GetRegion(), Generation: listing.GetGeneration(),
		SizeBytes: nbdClient.GetInfo().SizeBytes, DialTime: dialTime,
	}})
	return c, nil
}

// attachSession sends a commit that measures the recovery, then the unanswered requests, then the backlog.
func (v *volume) attachSession(s *session) {
	now := v.run.getTime()
	v.mutex.Lock()
	v.session = s
	var ready []*operation
	if v.isRecovering {
		index := slices.IndexFunc(v.operations, func(o *operation) bool { return o.isRecoveryProbe })
		if index < 0 {
			probe := newOperation(v, v.generateProbe(), v.outageStartTime)
			probe.isRecoveryProbe = true
			v.addOperation(probe, now)
			index = probe.index
		}
		ready = v.assignConnection(ready, v.operations[index], now)
	}
	for _, o := range v.operations {
		if o.connection == nil {
			ready = v.assignConnection(ready, o, now)
		}
	}
	ready = v.fillPipeline(ready, now)
	v.mutex.Unlock()
	submitRequests(ready)
}

// waitUntilObsolete returns when a connection has ended, the owner has changed, or ctx has ended.
func (v *volume) waitUntilObsolete(ctx context.Context, s *session) {
	for {
		v.mutex.Lock()
		isObsolete := v.isSessionObsolete(s)
		v.mutex.Unlock()
		if isObsolete {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-s.failureSignal:
			return
		case <-v.listingSignal:
		}
	}
}

// isSessionObsolete requires v.mutex. An owner that lost power restarts at the same URI in a new
// epoch, and never closes its old connections.
func (v *volume) isSessionObsolete(s *session) bool {
	isRedirected := v.listing.GetUri() == s.connections[0].client.GetURI()
	return v.listing.GetUri() != s.listing.GetUri() && !isRedirected ||
		(v.listing.GetEpoch() != s.listing.GetEpoch() && v.isSilent(v.run.getTime(), unwritableSilence))
}

// detachSession stops assigning requests to s, and starts an outage. It requires v.mutex.
func (v *volume) detachSession(s *session, now time.Duration) {
	if v.session != s {
		return
	}
	v.session = nil
	if !v.isRecovering {
		v.isRecovering, v.outageStartTime = true, now
		if len(v.operations) > 0 {
			v.outageStartTime = v.lastProgressTime
		}
		if faultTime, isFound := v.run.findLastFault(s.listing.GetRegion()); isFound && faultTime > v.lastRecoveryTime {
			v.outageStartTime = faultTime
		}
	}
}

// finishRecovery requires v.mutex.
func (v *volume) finishRecovery(now time.Duration) {
	v.isRecovering, v.lastRecoveryTime = false, now
	v.statistics.RecoveryCount++
	v.statistics.LongestRecovery = max(v.statistics.LongestRecovery, now-v.outageStartTime)
	v.run.addRecovery(now-v.outageStartTime, now)
}

// endSession closes s. If the generation has changed, it first offers the old owner one more write, which must not be acknowledged.
func (v *volume) endSession(ctx context.Context, s *session) {
	v.mutex.Lock()
	v.detachSession(s, v.run.getTime())
	listing := v.listing
	v.mutex.Unlock()
	isOpen := true
	for _, c := range s.connections {
		err := c.client.GetError()
		isOpen = isOpen && err == nil
		if errors.Is(err, nbd.ErrProtocol) {
			v.mutex.Lock()
			v.addErrors(1, err)
			v.mutex.Unlock()
		}
	}
	if isOpen && v.run.recorder != nil && listing.GetGeneration() != s.listing.GetGeneration() {
		v.abandonGeneration(s.listing, listing)
		v.probeFencing(s)
		v.run.supervisors.Go(func() {
			clock.SleepFor(ctx, fencingProbeDuration)
			s.closeConnections()
		})
	} else {
		s.closeConnections()
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if isOpen && listing.GetEpoch() == s.listing.GetEpoch() {
		v.classifyErrorReplies(s, math.MaxInt64)
	}
	v.statistics.RefusalCount += s.unclassifiedCount
}

func (v *volume) probeFencing(s *session) {
	now := v.run.getTime()
	v.mutex.Lock()
	probe := newOperation(v, v.generateProbe(), now)
	probe.content, probe.index = v.allocateWriteID(), -1
	probe.connection, probe.sendTime = s.acquireConnection(), now
	// The readback must cover the range, to show that the write is not readable.
	v.model.markUncertain(probe.action)
	v.mutex.Unlock()
	probe.submitRequest()
}

// abandonGeneration drops the unanswered operations, and removes the lost writes from the model.
func (v *volume) abandonGeneration(outdated, current *epochvolv1.Volume) {
	fork := uint64(math.MaxUint64)
	for _, entry := range current.GetForks() {
		if entry.GetEpoch() > outdated.GetEpoch() {
			fork = min(fork, entry.GetSequence())
		}
	}
	now := v.run.getTime()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.model.discardWrites(fork)
	for _, o := range slices.Clone(v.operations) {
		if o.command != nbd.CommandRead {
			v.statistics.LongestStall = max(v.statistics.LongestStall, v.getStall(o.intendedTime, now))
		}
		if o.isMutating() {
			v.model.markUncertain(o.action)
		}
		v.finishOperation(o, errAbandoned)
	}
}

// noteErrorReply requires v.mutex.
func (v *volume) noteErrorReply(s *session, request *nbd.Request, now time.Duration) {
	err := fmt.Errorf("error reply to %s: offset=%d length=%d: %w", request.Command, request.Offset, request.Length, request.Err)
	if errors.Is(err, nbd.ErrNoSpace) || errors.Is(err, nbd.ErrInvalid) {
		v.addErrors(1, err)
		return
	}
	if s.unclassifiedCount == 0 {
		s.firstError, s.firstErrorTime = err, now
	}
	s.unclassifiedCount++
}

// classifyErrorReplies counts as errors the replies after which s has stayed open. It requires v.mutex.
func (v *volume) classifyErrorReplies(s *session, now time.Duration) {
	if s.unclassifiedCount > 0 && now-s.firstErrorTime > refusalCloseTimeout {
		v.addErrors(s.unclassifiedCount, s.firstError)
		s.unclassifiedCount = 0
	}
}
