package polling

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

const floorInterval = time.Second

// PublishFloors stores the progress of all nodes in the quorum, in one batch each floorInterval.
// One batch is in flight, since a slow quorum would otherwise get them faster than it commits them.
func (c *Poller) PublishFloors(task *eventloop.Task) {
	for {
		startTime := c.GetTime()
		var transactions []quorum.Transaction
		for _, n := range c.NodeList {
			if floors := createFloorRecord(c.sessions[n]); floors != nil {
				key := quorum.TableFloors.GetKey(n.Record.Name)
				transactions = append(transactions, clusterstate.CreatePut(key, c.KeyRevisions[key], floors))
			}
		}
		if len(transactions) > 0 {
			c.CommitTransactions(task, transactions...)
		}
		task.SleepFor(max(0, startTime+floorInterval-c.GetTime()))
	}
}

// createFloorRecord returns nil if the quorum has all of the node's progress. That includes what
// its peers have heard of a node that does not answer.
func createFloorRecord(n *session) *wire.FloorRecord {
	if !n.hasNewFloors && n.StorePosition <= n.GetPublishedPosition() {
		return nil
	}
	floors := &wire.FloorRecord{StoreId: n.Record.StoreId, StorePosition: n.GetStorePosition()}
	for _, id := range slices.Sorted(maps.Keys(n.OwnedGroups)) {
		if g := n.OwnedGroups[id]; g.Floor > g.Record.Floor {
			floors.GroupIds = append(floors.GroupIds, id)
			floors.Epochs = append(floors.Epochs, g.Record.Epoch)
			floors.Floors = append(floors.Floors, g.Floor)
		}
	}
	if proto.Equal(floors, n.Floors) {
		n.hasNewFloors = false
		return nil
	}
	return floors
}

// raiseFloor notes that the group's owner has reported confirmed.
func (c *Poller) raiseFloor(g *clusterstate.Group, confirmed uint64) {
	if confirmed <= g.Floor {
		return
	}
	g.Floor, g.FloorRaiseTime = confirmed, c.GetTime()
	if owner := c.sessions[c.Nodes[g.Record.Owner.Node]]; owner != nil {
		owner.hasNewFloors = true
	}
}
