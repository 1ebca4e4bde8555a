package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestFailedOverVolumeWithTwoRemoteCopiesSurvivesOwnerCrash(t *testing.T) {
	runTwoCopyScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.prepareSlowFills() // A mirror's copy that is begun during the failover does not finish.
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{LocalCopies: 1})
		c.waitUntilMirrorCompleteIs(false)
		c.failOverFromOwnerRegion()
		c.task.SleepFor(time.Minute) // A mirror's copy takes 30 s.
		c.requireSuccess(c.checkOwnerCrash(promisedRecoveryTime))
	})
}

func TestVolumeSurvivesOwnerCrashAfterFailoverIntoHomeRegion(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{LocalCopies: 1})
		c.waitUntilMirrorCompleteIs(false)
		c.switchOverToRegion(north)
		c.waitUntilRepaired()
		c.failOverFromOwnerRegion()
		c.task.SleepFor(20 * time.Second)
		c.requireSuccess(c.checkOwnerCrash(promisedRecoveryTime))
	})
}

// North has two failure domains of two nodes each, and holds both remote followers while west is lost.
func TestOutageFollowersReturnToSeparateFailureDomains(t *testing.T) {
	runScenario(t, 4, defaultRegionTimeout, func(c *scenario) {
		c.setTwoFailureDomains()
		c.failRegionAndSettle(west)
		c.rebootWitnessDomain()
		c.task.SleepFor(c.timeouts.NodeTimeout + 14*time.Second)
		c.requireSuccess(c.checkCopyPlacement(2, 1))
		for _, n := range c.listDomainNodes(c.standby) {
			c.stopNode(n)
		}
		c.task.SleepFor(lossWindow) // The lease has expired unless a follower remains.
		c.requireSuccess(c.awaitOperation(c.task, c.submitWrite(c.connection, 3)))
	})
}

// setTwoFailureDomains divides the four nodes of each region between two hosts.
func (c *scenario) setTwoFailureDomains() {
	for region := range regionNames {
		for index, n := range c.listNodesOfRegion(region) {
			c.setFailureDomain(n, fmt.Sprint("host-", index/2))
		}
	}
}

// listDomainNodes requires setTwoFailureDomains.
func (c *scenario) listDomainNodes(n *node) []*node {
	nodes := c.listNodesOfRegion(n.region)
	return nodes[slices.Index(nodes, n)/2*2:][:2]
}

// checkCopyPlacement returns an error unless c.group has at least the given numbers of whole copies,
// by the stores of the running nodes, and its owner, its mirror and two remote followers are in four
// failure domains.
func (c *scenario) checkCopyPlacement(localCopyCount, remoteCopyCount int) error {
	record := c.group.record
	owner := c.findNode(record.Owner.Node)
	copyCounts, domains := map[bool]int{true: 1}, map[*node]bool{c.listDomainNodes(owner)[0]: true}
	for _, follower := range record.Followers {
		n := c.findNode(follower.Member.Node)
		if follower.State != wire.FollowerState_FOLLOWER_STATE_COUNTED || n.instance == nil {
			continue
		}
		domains[c.listDomainNodes(n)[0]] = true
		isCopy := follower.HoldsCopy || follower.GetLoadRole() == wire.Role_ROLE_STANDBY
		if isCopy && len(n.instance.getReplica(c.group).Ranges) > 0 && c.hasWholeLog(n) {
			copyCounts[n.region == owner.region]++
		}
	}
	if copyCounts[true] < localCopyCount || copyCounts[false] < remoteCopyCount || len(domains) != 4 {
		return fmt.Errorf("local_copies=%d, remote_copies=%d and domain_count=%d, expected %d, %d and 4: %s",
			copyCounts[true], copyCounts[false], len(domains), localCopyCount, remoteCopyCount, describeRecord(record))
	}
	return nil
}

func (c *scenario) requireCopyPlacement(localCopyCount, remoteCopyCount int) {
	check := func() error { return c.checkCopyPlacement(localCopyCount, remoteCopyCount) }
	c.requireSuccess(c.pollCheck(time.Minute, check))
	c.task.SleepFor(3 * time.Second)
	c.requireSuccess(c.pollCheck(time.Minute, check))
	version := c.group.record.Version
	if c.task.SleepFor(3 * time.Second); c.group.record.Version > version+2 {
		c.reportFailure("the record still changes after version %d: %s", version, describeRecord(c.group.record))
	}
}

// rebootWitnessDomain returns once the nodes run again.
func (c *scenario) rebootWitnessDomain() {
	const rebootTime = 10 * time.Second
	for _, n := range c.listDomainNodes(c.findFollower(wire.Role_ROLE_WITNESS)) {
		n.killProcess()
		c.beginOutage(n, rebootTime)
	}
	c.task.SleepFor(rebootTime + time.Second)
}

// copyPlacementCase is one combination of a volume's settings and a failed region.
type copyPlacementCase struct {
	localCopyCount, remoteCopyCount int
	isAwayFromHome                  bool
	// failedRole is the role whose region fails.
	failedRole string
}

// Once the faults have stopped, a volume has all copies and failure domains that the running nodes
// permit: before and after rebuild_delay, after a host's reboot, and after the region's return.
func TestEveryVolumeReachesItsCopiesAndFailureDomainsDuringAnOutage(t *testing.T) {
	t.Parallel()
	for _, localCopyCount := range []int{1, 2} {
		for _, remoteCopyCount := range []int{1, 2} {
			for _, isAwayFromHome := range []bool{false, true} {
				for _, failedRole := range []string{"owner", "standby", "witness"} {
					test := copyPlacementCase{localCopyCount, remoteCopyCount, isAwayFromHome, failedRole}
					t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) { runScenario(t, 4, 3*time.Second, test.runOutage) })
				}
			}
		}
	}
}

func (test copyPlacementCase) runOutage(c *scenario) {
	c.callFaultPercent = 0
	c.setTwoFailureDomains()
	c.updateVolume(&epochvolv1.UpdateVolumeRequest{LocalCopies: uint32(test.localCopyCount), RemoteCopies: uint32(test.remoteCopyCount)})
	if test.isAwayFromHome {
		c.switchOverToRegion(north)
	}
	c.requireCopyPlacement(test.localCopyCount, test.remoteCopyCount)

	localCopyCount, remoteCopyCount := test.localCopyCount, test.remoteCopyCount-1
	switch test.failedRole {
	case "owner":
		c.failOverFromOwnerRegion()
		localCopyCount = 2
	case "standby":
		c.cutRegionPower(c.findFollower(wire.Role_ROLE_STANDBY).region, untilEnd)
	case "witness":
		c.cutRegionPower(c.findFollower(wire.Role_ROLE_WITNESS).region, untilEnd)
		remoteCopyCount = 1
	}
	c.requireCopyPlacement(localCopyCount, remoteCopyCount)
	c.rebootWitnessDomain()
	c.requireCopyPlacement(localCopyCount, remoteCopyCount)

	c.cluster.Timeouts.RebuildDelay = 5 * time.Second
	c.requireCopyPlacement(test.localCopyCount, test.remoteCopyCount)
	c.rebootWitnessDomain()
	c.requireCopyPlacement(test.localCopyCount, test.remoteCopyCount)
	c.requireSuccess(c.checkOwnerCrash(promisedRecoveryTime))

	c.repairCluster()
	c.requireCopyPlacement(test.localCopyCount, test.remoteCopyCount)
}
