package simulation

import (
	"slices"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
)

// A host that has the permission can answer a flush at any moment. So the simulation checks such a
// flush after every acknowledgement and every change of the record. Unlike nbd.Client, its hosts
// keep the permission for any time after their last write, and after their connection has ended.

// hostModel is the process that has an attachment.
type hostModel struct {
	session     *clientSession
	isPermitted bool
	// inbox holds the notices that the host has yet to read. It reads none while isPaused is true.
	inbox    []hostNotice
	isPaused bool
	// returnDelay is the time that an acknowledgement of a revocation takes.
	returnDelay time.Duration
}

type hostNotice struct {
	connection *connection
	permission nbd.FlushPermission
}

// isOfEarlierRelease reports whether the host of an attachment lacks the flush option.
func isOfEarlierRelease(attachmentID uint64) bool { return attachmentID%8 == 0 }

// openHostSession returns the one session on which the attachment watches its permission.
func (s *simulation) openHostSession(g *groupModel, volume *wire.VolumeRecord, attachmentID uint64) *clientSession {
	session := s.openAttachedSession(g, volume, attachmentID)
	session.host = &hostModel{session: session}
	g.hosts = append(g.hosts, session.host)
	return session
}

// dropPermission precedes each dial. It accepts a nil host.
func (host *hostModel) dropPermission() {
	if host != nil {
		host.isPermitted, host.inbox = false, nil
	}
}

// watchPermission accepts a nil host.
func (s *simulation) watchPermission(host *hostModel, c *connection) {
	if host == nil || !host.session.client.CanAnswerFlushes {
		return
	}
	c.export.WatchFlushPermission(func(permission nbd.FlushPermission) {
		if c == host.session.connection {
			host.inbox = append(host.inbox, hostNotice{c, permission})
			s.scheduleEvent(time.Millisecond, func() { s.readNotices(host) })
		}
	})
}

func (s *simulation) readNotices(host *hostModel) {
	for ; len(host.inbox) > 0 && !host.isPaused; host.inbox = host.inbox[1:] {
		c, permission := host.inbox[0].connection, host.inbox[0].permission
		if permission.IsGranted {
			s.countPath("host may answer flushes")
		} else {
			s.scheduleEvent(host.returnDelay, func() {
				if c.isUsable() {
					c.export.ReturnFlushPermission(permission.Number)
				}
			})
		}
		host.isPermitted = permission.IsGranted
	}
}

func (s *simulation) resumeHost(host *hostModel) {
	host.isPaused = false
	s.readNotices(host)
}

// findLastAcknowledged returns the last write of e's log that isSelected accepts and a client was told of, or nil.
func (e *epochModel) findLastAcknowledged(isSelected func(*operation) bool) *operation {
	for _, entry := range slices.Backward(e.log) {
		if o := entry.operation; o != nil && o.isAcknowledged && isSelected(o) {
			return o
		}
	}
	return nil
}

// checkHostFlushes checks the flush that each host could answer now. acknowledged is nil, or a write
// that has just been acknowledged.
func (s *simulation) checkHostFlushes(g *groupModel, acknowledged *operation) {
	record := g.record
	for _, host := range g.hosts {
		c, volume := host.session.connection, record.FindVolumeByID(host.session.volume.Id)
		if !host.isPermitted || host.session.hasEnded() || volume.IsDeleting() || c.mayEvadeFence() {
			continue
		}
		if !volume.IsSynchronous || volume.HasUnconfirmedHostFlushes || record.PendingUpdateVersion != 0 {
			continue
		}
		isFenced := !volume.HasAttachment(c.attachmentID)
		if acknowledged != nil && !isFenced {
			s.countPath("write acknowledged beside an unrevoked host")
			s.checkSynchronousReply(acknowledged, acknowledged.sequence)
			continue
		}
		// The flush of a fenced host covers only its own writes.
		s.checkConfirmed(g, g.getCurrentEpoch().findLastAcknowledged(func(o *operation) bool {
			return !isFenced || o.connection.session == host.session
		}))
	}
}

// checkConfirmed requires that another region has the write o of g's present log. It accepts nil.
func (s *simulation) checkConfirmed(g *groupModel, o *operation) {
	if o == nil {
		return
	}
	isConfirmed := func(e *epochModel) bool {
		return e.number >= o.connection.epoch.number && e.confirmed >= o.sequence
	}
	if !slices.ContainsFunc(g.epochs, isConfirmed) {
		s.reportFailure("a host can answer a synchronous flush, and %s with sequence %d is in no other region", o, o.sequence)
	}
	e := g.getCurrentEpoch()
	e.promised = max(e.promised, o.sequence)
}

// runModeSwitches gives a volume a host, and changes its mode for as long as the faults last.
func (s *simulation) runModeSwitches(task *eventloop.Task) {
	g := chooseItem(s, s.listLiveGroups()...)
	if g == nil {
		return
	}
	volume := chooseItem(s, g.record.Volumes...)
	request := s.newTakeoverRequest(g, volume.Name)
	if s.updateAttachments(task, request) != nil {
		return
	}
	s.startHolder(g, volume.Id, request.Added.Id, time.Minute)
	for {
		task.SleepFor(s.chooseDuration(0, 2*time.Second))
		if !s.faults.isActive || g.isVolumeDeleted(volume.Id) {
			return
		}
		s.switchModeRandomly(task, g, volume.Name)
	}
}

// switchModeRandomly changes the mode of a volume whose hosts may be paused, or slow to acknowledge.
func (s *simulation) switchModeRandomly(task *eventloop.Task, g *groupModel, name string) {
	for _, host := range g.hosts {
		host.returnDelay = s.chooseDuration(0, chooseItem(s, time.Millisecond, 3*time.Second))
		if s.hasChance(80) {
			host.isPaused = true
			s.scheduleEvent(s.chooseDuration(0, 20*time.Second), func() { s.resumeHost(host) })
		}
	}
	request := &epochvolv1.UpdateVolumeRequest{RequestId: s.random.Uint64(), Name: name, Mode: "sync"}
	if g.record.FindVolume(name).GetIsSynchronous() && s.hasChance(50) {
		request.Mode = "async"
	}
	_, _ = callTerm(s.chooseTerm(), task, (*coordinator.Coordinator).UpdateVolume, request)
}
