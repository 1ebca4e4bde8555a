package simulation

import (
	"errors"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/node/exports"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/vfs"
)

func (c *scenario) connectSession() *clientSession {
	session := c.openSession(c.group, c.group.record.Volumes[0])
	c.requireSuccess(c.awaitConnection(c.task, session.connection))
	return session
}

// loseReplies returns two sessions whose overlapping, interleaved writes took effect and are unanswered.
func (c *scenario) loseReplies() []*clientSession {
	sessions := []*clientSession{c.connectSession(), c.connectSession()}
	var last *operation
	for _, command := range []nbd.Command{nbd.CommandWrite, nbd.CommandTrim, nbd.CommandWriteZeroes, nbd.CommandWrite} {
		for _, session := range sessions {
			session.isLosingReplies = true
			last = c.submitRequest(session.connection, nbd.Request{Command: command, Length: sectorBytes})
		}
	}
	c.requireSuccess(c.awaitOperation(c.task, last))
	return sessions
}

// resendWrites requires a reply to each unanswered write and to a new one. The model checks their sequences.
func (c *scenario) resendWrites(sessions ...*clientSession) {
	for _, session := range sessions {
		c.waitUntil(c.task, recoveryTimeout, func() error {
			c.reconnectSession(session)
			return c.awaitConnection(c.task, session.connection)
		})
		c.submitWrite(session.connection, 0)
		c.waitUntilTrue("every write is answered", func() bool { return len(session.unanswered) == 0 })
	}
}

func (c *scenario) switchOverToRegion(region int) {
	epoch := c.group.record.Epoch
	c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{Names: []string{"first"}, TargetRegion: regionNames[region]}))
	c.waitUntilEpoch(epoch + 1)
}

func (c *scenario) failOverLostOwnerDisk() {
	c.faults.maxDiskLossCount = 1
	c.loseDisk(c.owner, vfs.NewMemory(), time.Second)
	c.waitUntilEpoch(2)
}

func TestResentWritesTakeEffectOnce(t *testing.T) {
	for name, changeOwner := range map[string]func(*scenario){
		"connection reset": func(*scenario) {},
		"owner restart":    func(c *scenario) { c.restartNode(c.owner) },
		"switchover":       func(c *scenario) { c.switchOverToRegion(north) },
		"node failover":    (*scenario).failOverLostOwnerDisk,
		"move to a backfilled replica": func(c *scenario) {
			c.moveToWitness()
			c.waitUntilEpoch(2)
		},
	} {
		t.Run(name+" with the writes in the tail", func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				deadline := c.now + time.Second
				c.blockSessions(func(from *endpoint) bool {
					return c.now < deadline && from.lane == replication.LaneLog && from.remote.node.region != east
				})
				sessions := c.loseReplies()
				changeOwner(c)
				c.resendWrites(sessions...)
			})
		})
		t.Run(name+" with the writes in the index", func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				sessions := c.loseReplies()
				c.writeBlocks(0)
				c.task.SleepFor(3 * time.Second)
				changeOwner(c)
				c.resendWrites(sessions...)
			})
		})
	}
}

// The standby has a hole where the writes are, and fills it from the witness during the recovery.
func TestResentWritesThatOnlyTheWitnessHoldsTakeEffectOnce(t *testing.T) {
	for name, isInTail := range map[string]bool{"as records": true, "as versions": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				c.standby.cutPower()
				c.beginOutage(c.standby, 20*time.Second)
				c.blockSessions(func(from *endpoint) bool {
					// The witness does not learn the horizon that follows from its own confirmation.
					isConfirmed := getReplicaEnd(c.witness.instance.getReplica(c.group).ReplicaState) == 10
					isHorizon := isConfirmed && from.lane == replication.LaneLog && from.remote.node == c.witness
					return c.isOwnerSession(from) && (from.lane == replication.LaneBulk || isInTail && isHorizon)
				})
				sessions := c.loseReplies()
				c.waitUntilTrue("the standby has a hole", func() bool {
					return c.standby.instance != nil && len(c.standby.instance.getReplica(c.group).Ranges) > 1
				})
				c.failOverLostOwnerDisk()
				c.blockSessions(nil)
				c.resendWrites(sessions...)
				c.requirePath("resent write inherited by another node")
			})
		})
	}
}

// The old owner had the write, has cut it, and owns the group again when the write is resent.
func TestResentWriteThatWasCutTakesEffect(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		session := c.connectSession()
		c.loseOwnerCalls()
		c.blockSessions(c.isOwnerSession)
		first := c.submitWrite(session.connection, 0)
		c.waitUntilPromoted()
		c.blockSessions(nil)
		c.network.isCallLost = nil
		c.waitUntilRepaired() // The volume returns to east by itself.
		if record := c.group.record; first.sequence <= record.GetFork() || record.Owner.Node != c.owner.name {
			c.reportFailure("the scenario needs node %s to have cut sequence %d: %v", c.owner.name, first.sequence, record)
		}
		c.resendWrites(session)
	})
}

// When the session reconnects, its writes are answered, in the log, queued, or still in the network.
func TestReplacedConnectionAddsNoWrite(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		session := c.loseReplies()[0]
		old := session.connection
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog })
		logged := c.submitWrite(old, 0)
		c.waitUntilTrue("the write has a sequence", func() bool { return logged.sequence != 0 })
		// This write is queued while the rest of its block is read.
		late := c.submitRequest(old, nbd.Request{Command: nbd.CommandWrite, Offset: 40 * sectorBytes, Length: sectorBytes}).request
		c.reconnectSession(session)
		c.requireSuccess(c.awaitConnection(c.task, session.connection))
		old.export.SubmitRequest(createPooledRequest(late, func(nbd.Request) {}))
		c.task.SleepFor(100 * time.Millisecond)
		c.blockSessions(nil)
		c.waitUntilTrue("every write is answered", func() bool { return len(session.unanswered) == 0 })
		c.requirePath("resent write waited for its first attempt")
	})
}

// Two replies wait for the same lease: one from a receipt, and one to the following write.
func TestResentWriteIsAnsweredBeforeLaterWrites(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.removeMirrorCopy() // A complete mirror would be promoted.
		session := c.loseReplies()[0]
		c.loseOwnerCalls()
		c.blockSessions(c.isOwnerSession)
		later := c.submitWrite(session.connection, 0)
		c.waitUntilTrue("the write has a sequence", func() bool { return later.sequence != 0 })
		c.reconnectSession(session)
		delayed := session.unanswered
		session.unanswered = nil
		c.task.SleepFor(replication.LeaseDuration + 500*time.Millisecond)
		for _, previous := range delayed {
			later = c.resendWrite(session.connection, previous)
		}
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLease && c.isOwnerSession(from) })
		c.task.SleepFor(time.Second)
		c.blockSessions(nil)
		c.requireSuccess(c.awaitOperation(c.task, later))
		c.requireEpochAfter(0, 1)
	})
}

func TestSessionWithEvictedReceiptsIsRefused(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		client := c.loseReplies()[0].client
		c.evictReceipts()
		client.ConnectionNumber++
		for _, test := range []struct {
			minSequence uint64
			expected    error
		}{{10, nbd.ErrOutcomeUnknown}, {11, nil}, {0, nil}} {
			client.MinResentSequence = test.minSequence
			i, actual := c.owner.instance, errors.New("no reply")
			i.PostCallback(func() {
				i.exports.OpenExport("first", client, func() {}, func(_ *exports.Export, err error) { actual = err })
			})
			if c.task.SleepFor(time.Second); !errors.Is(actual, test.expected) {
				c.reportFailure("MinResentSequence=%d gave the error %v, expected %v", test.minSequence, actual, test.expected)
			}
		}
	})
}
