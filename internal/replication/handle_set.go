package replication

import (
	"slices"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/store"
)

// handleSet holds the open handles of a group. A volume can have thousands, so opening or closing
// one takes constant time.
type handleSet struct {
	all []*Handle
	// watchers have called WatchSequences.
	watchers []*Handle
	// sessions has the handles whose SessionID is not 0. Those of one key share their ConnectionNumber.
	sessions map[sessionKey][]*Handle
}

type sessionKey struct {
	sessionID uint64
	volume    store.VolumeID
}

func (h *Handle) getSessionKey() sessionKey { return sessionKey{h.connection.SessionID, h.volume} }

func (s *handleSet) addHandle(h *Handle) {
	h.index = len(s.all)
	s.all = append(s.all, h)
	if key := h.getSessionKey(); key.sessionID != 0 {
		if s.sessions == nil {
			s.sessions = map[sessionKey][]*Handle{}
		}
		h.sessionIndex = len(s.sessions[key])
		s.sessions[key] = append(s.sessions[key], h)
	}
}

func (s *handleSet) addWatcher(h *Handle) {
	h.watcherIndex = len(s.watchers)
	s.watchers = append(s.watchers, h)
}

func (s *handleSet) removeHandle(h *Handle) {
	s.all = removeIndexed(s.all, h, func(h *Handle) *int { return &h.index })
	if h.notifySequence != nil {
		s.watchers = removeIndexed(s.watchers, h, func(h *Handle) *int { return &h.watcherIndex })
	}
	key := h.getSessionKey()
	if others := s.sessions[key]; len(others) > 1 {
		s.sessions[key] = removeIndexed(others, h, func(h *Handle) *int { return &h.sessionIndex })
	} else {
		delete(s.sessions, key)
	}
}

// removeIndexed replaces h with the last of handles. getIndex returns a handle's index in that slice.
func removeIndexed(handles []*Handle, h *Handle, getIndex func(*Handle) *int) []*Handle {
	index, lastIndex := *getIndex(h), len(handles)-1
	handles[index] = handles[lastIndex]
	*getIndex(handles[index]) = index
	return slices.Delete(handles, lastIndex, lastIndex+1)
}

// scheduleCancellation stops the admission of writes until cancelWrites has run. The handles that
// close meanwhile share that one pass over the waiting writes.
func (o *owner) scheduleCancellation() {
	if !o.isCancellationScheduled {
		o.isCancellationScheduled = true
		o.engine.scheduler.PostCallback(o.cancelWrites)
	}
}

// cancelWrites drops the waiting writes of closed handles, so that none takes effect after a later connection's.
func (o *owner) cancelWrites() {
	o.isCancellationScheduled = false
	for range o.waitingWrites.count {
		if w := o.waitingWrites.popFront(); !w.handle.isClosed {
			o.waitingWrites.pushBack(w)
		} else {
			o.releaseEdges(w)
			w.request.CompleteRequest(blockio.ErrDisconnected)
		}
	}
	for index := range maxPreparedWriteCount {
		o.loadEdges(index)
	}
	o.scheduleAdmission()
}
