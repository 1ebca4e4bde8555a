package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// hostScenario has a group of the volume "held", which host has attached, and the asynchronous "other".
type hostScenario struct {
	*scenario
	host *hostModel
}

const presentReleaseID, earlierReleaseID = 1, 8

func runHostScenario(t *testing.T, attachmentID uint64, script func(hostScenario)) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		h := hostScenario{scenario: c}
		c.callFaultPercent = 0
		c.group = c.createGroup(h.newVolumeRequest("held", "other"))
		c.waitUntilRepaired()
		c.waitUntilMirrorComplete()
		c.owner, c.standby = c.findNode(c.group.record.Owner.Node), c.findFollower(wire.Role_ROLE_STANDBY)
		h.host = h.attachHost(attachmentID)
		if expected := !isOfEarlierRelease(attachmentID); h.host.isPermitted != expected {
			c.reportFailure("isPermitted=%t, expected %t", h.host.isPermitted, expected)
		}
		h.connectToVolume("other")
		script(h)
	})
}

func (hostScenario) newVolumeRequest(names ...string) *epochvolv1.CreateVolumesRequest {
	return &epochvolv1.CreateVolumesRequest{
		Group: "database", Names: names, SizeBytes: 8 * store.BlockSizeBytes, RemoteCopies: 1,
		Region: regionNames[east], StandbyRegion: regionNames[north],
	}
}

// attachHost takes the volume over.
func (c hostScenario) attachHost(attachmentID uint64) *hostModel {
	request := c.newTakeoverRequest(c.group, "held")
	request.Added.Id = attachmentID
	return c.addHost(request)
}

func (c hostScenario) addHost(request *epochvolv1.AttachmentChange) *hostModel {
	c.waitUntil(c.task, recoveryTimeout, func() error { return c.updateAttachments(c.task, request) })
	session := c.openHostSession(c.group, c.group.record.FindVolume(request.Name), request.Added.Id)
	c.requireSuccess(c.awaitConnection(c.task, session.connection))
	c.task.SleepFor(100 * time.Millisecond)
	return session.host
}

func (c hostScenario) connectToVolume(name string) {
	c.waitUntil(c.task, recoveryTimeout, func() error {
		c.connection = c.openVolume(c.findNode(c.group.record.Owner.Node), c.group, c.group.record.FindVolume(name))
		return c.awaitConnection(c.task, c.connection)
	})
}

func (c hostScenario) requestMode(task *eventloop.Task, mode string) error {
	request := &epochvolv1.UpdateVolumeRequest{Name: "held", Mode: mode}
	_, err := callAdmin(c.simulation, task, (*coordinator.Coordinator).UpdateVolume, request)
	return err
}

func (c hostScenario) setMode(mode string) {
	c.waitUntil(c.task, recoveryTimeout, func() error { return c.requestMode(c.task, mode) })
}

func (c hostScenario) blockRemoteLog() {
	c.blockSessions(func(from *endpoint) bool { return isLogSession(from) && from.node.region != from.remote.node.region })
}

// requireWritesWait tests whether a write on c.connection is answered only once another region has it.
func (c hostScenario) requireWritesWait(expected bool) {
	c.task.SleepFor(2 * time.Second)
	c.blockRemoteLog()
	write := c.submitWrite(c.connection, 1)
	c.task.SleepFor(500 * time.Millisecond)
	if isWaiting := !write.isCompleted; isWaiting != expected {
		c.reportFailure("the write waits for another region: %t, expected %t", isWaiting, expected)
	}
	c.blockSessions(nil)
	c.requireSuccess(c.awaitOperation(c.task, write))
}

func (c hostScenario) requireNoMark() {
	c.waitUntilTrue("the record has no mark", func() bool {
		return !c.group.record.FindVolume("held").IsRevokingHostFlushes()
	})
}

func (c hostScenario) replaceOwner() {
	epoch := c.group.record.Epoch
	c.restartNode(c.findNode(c.group.record.Owner.Node))
	c.waitUntilEpoch(epoch + 1)
	c.connectToVolume("other")
}

func TestIdleHostReturnsAndRegainsItsPermission(t *testing.T) {
	runHostScenario(t, presentReleaseID, func(c hostScenario) {
		c.requireWritesWait(false)
		c.setMode("sync")
		c.requireNoMark()
		c.requireWritesWait(false)
		wasPermitted := c.host.isPermitted
		c.setMode("async")
		c.task.SleepFor(100 * time.Millisecond)
		if wasPermitted || !c.host.isPermitted {
			c.reportFailure("the host is permitted in sync mode: %t, in async mode: %t", wasPermitted, c.host.isPermitted)
		}
	})
}

func TestGroupsWritesWaitUntilTheHostHasReturnedItsPermission(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(hostScenario){
		"host resumes":    func(c hostScenario) { c.resumeHost(c.host) },
		"takeover":        func(c hostScenario) { c.attachHost(presentReleaseID + 1) },
		"switch to async": func(c hostScenario) { c.setMode("async") },
		"cut-off host reconnects": func(c hostScenario) {
			c.host.session.connection.closeConnection()
			c.requireWritesWait(true)
			c.host.isPaused = false
			c.reconnectSession(c.host.session)
		},
		"host reconnects to a new owner": func(c hostScenario) {
			c.replaceOwner()
			c.requireWritesWait(true)
			c.host.isPaused = false
			c.reconnectSession(c.host.session)
		},
		"volume joins the group": func(c hostScenario) {
			requireCommand(c.scenario, (*coordinator.Coordinator).CreateVolumes, c.newVolumeRequest("later"))
			c.connectToVolume("later")
			c.requireWritesWait(true)
			c.resumeHost(c.host)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runHostScenario(t, presentReleaseID, func(c hostScenario) {
				c.host.isPaused = true
				c.setMode("sync")
				c.requireWritesWait(true)
				c.requirePath("write acknowledged beside an unrevoked host")
				endWait(c)
				c.requireWritesWait(false)
				c.requireNoMark()
			})
		})
	}
}

func TestNewOwnerDoesNotWaitForAHostThatHasReturnedItsPermission(t *testing.T) {
	runHostScenario(t, presentReleaseID, func(c hostScenario) {
		c.setMode("sync")
		c.requireNoMark()
		c.replaceOwner()
		c.requireWritesWait(false)
	})
}

func TestOwnerDoesNotWaitForAHostOfAnEarlierRelease(t *testing.T) {
	runHostScenario(t, earlierReleaseID, func(c hostScenario) {
		c.host.isPaused = true
		c.setMode("sync")
		c.requireWritesWait(false)
	})
}

func TestSharedAttachmentGetsNoPermission(t *testing.T) {
	runHostScenario(t, presentReleaseID, func(c hostScenario) {
		request := c.newTakeoverRequest(c.group, "held")
		request.Added.Id, request.Added.IsShared = presentReleaseID+1, true
		if c.addHost(request).isPermitted {
			c.reportFailure("a shared attachment has the permission")
		}
	})
}

func TestHostGetsNoPermissionInAClusterOfFormat4(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.startUpgradeFrom(4)
		c.task.SleepFor(5 * time.Second)
		request := c.newTakeoverRequest(c.group, "first")
		request.Added.Id = presentReleaseID
		if (hostScenario{scenario: c}).addHost(request).isPermitted {
			c.reportFailure("the host has the permission")
		}
	})
}

func TestConnectionWithoutASessionDoesNotReturnThePermission(t *testing.T) {
	runHostScenario(t, presentReleaseID, func(c hostScenario) {
		c.host.isPaused = true
		c.setMode("sync")
		c.requireSuccess(c.awaitConnection(c.task, c.openAsAttachment(presentReleaseID)))
		c.requireWritesWait(true)
	})
}

// The acknowledgement of the first revocation arrives after the second, which the host has not read.
func TestLateAcknowledgementDoesNotReturnALaterPermission(t *testing.T) {
	runHostScenario(t, presentReleaseID, func(c hostScenario) {
		c.host.returnDelay = 20 * time.Second
		c.setMode("sync")
		c.setMode("async")
		c.task.SleepFor(100 * time.Millisecond)
		c.host.isPaused = true
		c.setMode("sync")
		c.task.SleepFor(c.host.returnDelay)
		c.requireWritesWait(true)
	})
}

func TestSwitchWaitsForTheEarlierWrites(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(hostScenario){
		"paused host": func(hostScenario) {},
		"fenced host": func(c hostScenario) {
			request := c.newTakeoverRequest(c.group, "held")
			request.Added = nil
			c.requireSuccess(c.updateAttachments(c.task, request))
		},
		"new owner": func(c hostScenario) {
			c.tasks.SpawnTask(func(task *eventloop.Task) { _ = c.requestMode(task, "sync") })
			c.waitUntilTrue("the record has the mode", func() bool { return c.group.record.Volumes[0].IsSynchronous })
			c.restartNode(c.owner)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runHostScenario(t, presentReleaseID, func(c hostScenario) {
				c.blockRemoteLog()
				c.requireSuccess(c.awaitOperation(c.task, c.submitWrite(c.host.session.connection, 0)))
				c.host.isPaused = true
				prepare(c)
				if c.requestMode(c.task, "sync") == nil {
					c.reportFailure("the switch returned before another region had the host's write")
				}
				c.blockSessions(nil)
				c.setMode("sync")
				c.cutRegionPower(east, untilEnd)
				c.waitUntilTrue("the failover", func() bool { return len(c.group.record.Reports) > 0 })
				c.requireLostWriteCount(c.group.record.Epoch-1, 0)
			})
		})
	}
}

// A confirmation of the new log is not enough: the flush needs the whole volume in another region.
func TestWritesBesideAnUnrevokedHostWaitForALostRemoteCopy(t *testing.T) {
	runHostScenario(t, presentReleaseID, func(c hostScenario) {
		c.writeBlocks(0, 1, 2, 3, 4, 5)
		c.host.isPaused = true
		c.setMode("sync")
		c.backfillRate, c.faults.maxDiskLossCount = 4<<10, 1
		c.loseDisk(c.standby, vfs.NewMemory(), 0)
		for deadline := c.now + 20*time.Second; c.now < deadline; c.task.SleepFor(500 * time.Millisecond) {
			c.submitWrite(c.connection, 7) // checkHostFlushes checks the reply.
		}
		c.requirePath("write acknowledged beside an unrevoked host")
	})
}
