package coordinator

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// A region's return changes thousands of records at once, and the link to north is saturated.
func TestNodeStaysUpWhileItReceivesLargeAssignment(t *testing.T) {
	const volumeCount, timePerRecord = 3000, 1900 * time.Microsecond
	t.Parallel()
	m := newFleetModel(t, 1)
	m.coordinator.options.ChecksIdleGroups = false // That check would take most of the time.
	m.createVolumes("east", make([]placement.Load, volumeCount))
	m.runFor(5 * time.Second)
	m.loseRegion("east")
	m.runFor(5 * time.Second)

	m.coordinator.options.CallNode = func(record *wire.NodeRecord, request *wire.NodeRequest, timeout time.Duration, done func(*wire.NodeResponse, error)) {
		var delay time.Duration
		if record.Region == "north" {
			delay = timePerRecord * time.Duration(len(request.GetSynchronize().GetAssignment().GetGroups()))
		}
		m.scheduleEvent(delay, false, func() { m.callNode(record, request, timeout, done) })
	}
	m.listNodes("east")[0].downTime = 0
	var checkError error
	checkNodes := func(c *Coordinator, task *eventloop.Task, request *epochvolv1.GetStatusRequest) (*epochvolv1.GetStatusResponse, error) {
		status, err := c.GetStatus(task, request)
		for _, n := range status.GetNodes() {
			if n.Region != "east" && n.State != "up" {
				checkError = fmt.Errorf("node %s is %s, expected up", n.Name, n.State)
			}
		}
		return status, err
	}
	for deadline := m.now + 20*time.Second; m.now < deadline && checkError == nil; {
		runModelCommand(m, checkNodes, &epochvolv1.GetStatusRequest{})
	}
	knownissue.ExpectFailure(t, "`status` can show healthy nodes as `down` while they receive many records", checkError,
		`^node north-000 is down`)
}
