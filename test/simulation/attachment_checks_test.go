package simulation

import (
	"slices"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// The random seeds check here that no write of an excluded client takes effect after the change of
// attachments has returned.

// attachmentModel holds the IDs from the changes that have returned.
type attachmentModel struct {
	addedIDs, removedIDs []uint64
}

// newTakeoverRequest replaces the attachments that the quorum holds now with an exclusive one.
func (s *simulation) newTakeoverRequest(g *groupModel, name string) *epochvolv1.AttachmentChange {
	volume := g.record.FindVolume(name)
	request := &epochvolv1.AttachmentChange{
		Name: name, VolumeId: s.findVolumeID(name), AttachmentVersion: volume.GetAttachmentVersion(),
		Added: &epochvolv1.Attachment{Id: s.random.Uint64(), Host: "db-host"},
	}
	for _, attachment := range volume.GetAttachments() {
		request.RemovedIds = append(request.RemovedIds, attachment.Id)
	}
	return request
}

// updateAttachments retries on any coordinator, and sends one more copy after the call has returned.
func (s *simulation) updateAttachments(task *eventloop.Task, request *epochvolv1.AttachmentChange) error {
	sendCopy := func(task *eventloop.Task) error {
		response, err := callTerm(s.chooseTerm(), task, (*coordinator.Coordinator).UpdateAttachments,
			&epochvolv1.UpdateAttachmentsRequest{Changes: []*epochvolv1.AttachmentChange{request}})
		if err != nil {
			return err
		}
		return response.Results[0].GetError()
	}
	err := errTimeout
	for attempt := 0; attempt < maxAttemptCount && !isFinalOutcome(err); attempt++ {
		err = sendCopy(task)
	}
	if err != nil {
		return err
	}
	model := &s.clients.attachments
	model.removedIDs = append(model.removedIDs, request.RemovedIds...)
	if request.Added != nil {
		model.addedIDs = append(model.addedIDs, request.Added.Id)
	}
	s.tasks.SpawnTask(func(task *eventloop.Task) {
		task.SleepFor(s.chooseDuration(0, 10*time.Second))
		_ = sendCopy(task) // checkAttachmentRecords detects an effect.
	})
	return nil
}

// checkAttachmentRecords runs when the quorum commits a change of g.
func (s *simulation) checkAttachmentRecords(g *groupModel) {
	for _, volume := range g.record.Volumes {
		for _, attachment := range volume.Attachments {
			if attachment.Id != 0 && slices.Contains(s.clients.attachments.removedIDs, attachment.Id) {
				s.reportFailure("volume %s has attachment %x again after its removal", volume.Name, attachment.Id)
			}
			if !attachment.IsShared && len(volume.Attachments) > 1 {
				s.reportFailure("volume %s has another attachment beside an exclusive one", volume.Name)
			}
		}
	}
}

// isExcluded reports whether a change that has returned excludes c from its volume.
func (s *simulation) isExcluded(c *connection) bool {
	model := &s.clients.attachments
	if c.attachmentID != 0 {
		return slices.Contains(model.removedIDs, c.attachmentID)
	}
	return slices.ContainsFunc(c.group.record.FindVolumeByID(c.volume).GetAttachments(),
		func(held *wire.AttachmentRecord) bool {
			return !held.IsShared && slices.Contains(model.addedIDs, held.Id)
		})
}

// checkNotExcluded runs when a write gets its sequence.
func (s *simulation) checkNotExcluded(o *operation) {
	if c := o.connection; s.isExcluded(c) && !c.mayEvadeFence() {
		s.reportFailure("node %s gave a sequence to %s after its client was fenced", c.instance.name, o)
	}
}

// checkFencedWritesVisible runs when a node accepts c. No excluded client's write may appear later.
func (s *simulation) checkFencedWritesVisible(c *connection) {
	if c.attachmentID == 0 || c.isPinned || c.mayEvadeFence() {
		return
	}
	for _, entry := range c.epoch.log[c.epoch.acknowledged:] {
		if o := entry.operation; o != nil && o.connection.volume == c.volume && s.isExcluded(o.connection) {
			s.reportFailure("node %s accepted a holder before the fenced %s was readable", c.instance.name, o)
		}
	}
}

// chooseAttachmentID returns 0 or one of the volume's attachments.
func (s *simulation) chooseAttachmentID(volume *wire.VolumeRecord) uint64 {
	if len(volume.Attachments) == 0 || s.hasChance(20) {
		return 0
	}
	return chooseItem(s, volume.Attachments...).Id
}

// startHolder writes and reconnects as an attachment for duration, whether or not that is fenced.
func (s *simulation) startHolder(g *groupModel, volumeID uint32, attachmentID uint64, duration time.Duration) {
	s.tasks.SpawnTask(func(task *eventloop.Task) {
		var session *clientSession
		for end := s.now + duration; s.now < end && !s.clients.isStopped && !g.isVolumeDeleted(volumeID); {
			if session == nil || session.hasEnded() {
				session = s.openHostSession(g, g.record.FindVolumeByID(volumeID), attachmentID)
			} else if !session.host.isPaused {
				s.continueSession(session)
			}
			task.SleepFor(s.chooseDuration(time.Millisecond, 400*time.Millisecond))
		}
	})
}

// takeOverRandomly passes a volume between holders, perhaps while its owner hears no controller.
func (s *simulation) takeOverRandomly(task *eventloop.Task, g *groupModel, name string) error {
	volumeID := g.record.FindVolume(name).Id
	for round := 0; round < 4 && s.faults.isActive && !g.isVolumeDeleted(volumeID); round++ {
		s.cutOwnerCallsRandomly(g)
		request, epoch := s.newTakeoverRequest(g, name), g.record.Epoch
		request.Added.IsShared = s.hasChance(25)
		if s.hasChance(20) {
			request.RemovedIds = nil
		} else if s.hasChance(10 + 20*round) {
			request.Added = nil
		}
		s.triggerFault()
		if s.updateAttachments(task, request) == nil && request.Added != nil {
			s.startHolder(g, volumeID, request.Added.Id, 12*time.Second)
			if len(request.RemovedIds) > 0 {
				s.countPath("takeover")
			}
			if len(request.RemovedIds) > 0 && g.record.Epoch != epoch {
				s.countPath("takeover across a change of epoch")
			}
		}
		task.SleepFor(s.chooseDuration(0, 2*time.Second))
	}
	return nil
}
