package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) attachShared() *connection {
	request := c.newTakeoverRequest(c.group, "first")
	request.RemovedIds, request.Added.IsShared = nil, true
	c.requireSuccess(c.updateAttachments(c.task, request))
	return c.requireAnswer(c.openAsAttachment(request.Added.Id))
}

func TestReadAfterReleaseWaitsForFencedWrite(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*scenario){
		"owner applies the release": func(*scenario) {},
		"owner has no lease": func(c *scenario) {
			c.loseOwnerCalls()
			c.blockSessions(func(*endpoint) bool { return true })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				released, remaining := c.attachShared(), c.attachShared()
				c.blockSessions(isLogSession)
				c.requireSuccess(c.awaitOperation(c.task, c.submitWrite(released, 2)))
				c.task.SleepFor(2 * time.Second) // At this lag the owner acknowledges nothing.
				write := c.submitWrite(released, 3)
				c.waitUntilTrue("the write has a sequence", func() bool { return write.sequence != 0 })
				injectFault(c)
				release := c.newTakeoverRequest(c.group, "first")
				release.Added, release.RemovedIds = nil, []uint64{released.attachmentID}
				c.waitUntil(c.task, recoveryTimeout, func() error { return c.updateAttachments(c.task, release) })
				read := c.submitFullRead(remaining)
				read.minSequence = write.sequence // The model then refuses data that lacks the write.
				c.task.SleepFor(100 * time.Millisecond)
				c.blockSessions(nil)
				c.network.isCallLost = nil
				c.requireSuccess(c.awaitOperation(c.task, read))
			})
		})
	}
}

func TestReleaseCancelsDelayedAddition(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		addition := c.newTakeoverRequest(c.group, "first")
		c.requireSuccess(c.updateAttachments(c.task, &epochvolv1.AttachmentChange{
			Name: addition.Name, VolumeId: addition.VolumeId, RemovedIds: []uint64{addition.Added.Id},
			AttachmentVersion: addition.AttachmentVersion, CancelsAddition: true,
		}))
		c.requireCode(c.updateAttachments(c.task, addition), connect.CodeAborted)
		c.writeBlocks(2)
	})
}

func TestRebuildDoesNotRestoreAttachmentThatOnlyItsOwnerFenced(t *testing.T) {
	t.Parallel()
	for name, failOwner := range map[string]func(*scenario){
		"lost disk":  func(c *scenario) { c.loseDisk(c.owner, vfs.NewMemory(), time.Second) },
		"lost power": func(c *scenario) { c.cutRegionPower(east, time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				c.faults.maxDiskLossCount = 1
				c.waitUntilMirrorComplete()
				first := c.requireAnswer(c.openAsAttachment(c.takeOver()))
				c.task.SleepFor(time.Second)
				c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to != c.owner }
				c.addDelayFor(&c.owner.instance.diskDelay, time.Second, 2*time.Second)
				c.submitWrite(first, 2) // The takeover's record waits behind this commit.
				c.takeOver()
				failOwner(c)
				c.loseQuorum()
				c.task.SleepFor(2 * time.Second)
				c.network.isCallLost = nil
				c.rebuildQuorum(c.task)
				c.waitUntilRepaired()
				c.requireExcluded(first)
				c.releaseAttachments()
			})
		})
	}
}

func TestAttachmentDoesNotWaitForWritesOfOtherVolumes(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		creation := newCreateRequest(0, "busy", "unused")
		creation.Group = "pair"
		requireCommand(c, (*coordinator.Coordinator).CreateVolumes, creation)
		c.waitUntilRepaired()
		c.group = c.groups[1]
		c.connectToOwner()
		c.blockSessions(isLogSession)
		c.writeBlocks(2)
		c.task.SleepFor(2 * time.Second) // At this lag the owner acknowledges nothing.
		write := c.submitWrite(c.connection, 3)
		c.waitUntilTrue("the write has a sequence", func() bool { return write.sequence != 0 })
		c.requireSuccess(c.updateAttachments(c.task, c.newTakeoverRequest(c.group, "unused")))
		c.connectToOwner()
		c.blockSessions(nil)
	})
}
