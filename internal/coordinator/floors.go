package coordinator

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

const floorInterval = time.Second

// publishFloors stores the progress of all nodes in the quorum, in one batch each floorInterval.
// One batch is in flight, since a slow quorum would otherwise get them faster than it commits them.
func (c *Coordinator) publishFloors(task *eventloop.Task) {
	for {
		startTime := c.getTime()
		var transactions []quorum.Transaction
		for _, n := range c.nodeList {
			if floors := n.createFloorRecord(); floors != nil {
				key := quorum.TableFloors.GetKey(n.record.Name)
				transactions = append(transactions, createPut(key, c.keyRevisions[key], floors))
			}
		}
		if len(transactions) > 0 {
			c.commitTransactions(task, transactions...)
		}
		task.SleepFor(max(0, startTime+floorInterval-c.getTime()))
	}
}

// createFloorRecord returns nil if the quorum has all of the node's progress. That includes what
// its peers have heard of a node that does not answer.
func (n *node) createFloorRecord() *wire.FloorRecord {
	if !n.hasNewFloors && n.storePosition <= n.getPublishedPosition() {
		return nil
	}
	floors := &wire.FloorRecord{StoreId: n.record.StoreId, StorePosition: n.getStorePosition()}
	for _, id := range slices.Sorted(maps.Keys(n.ownedGroups)) {
		if g := n.ownedGroups[id]; g.floor > g.record.Floor {
			floors.GroupIds = append(floors.GroupIds, id)
			floors.Epochs = append(floors.Epochs, g.record.Epoch)
			floors.Floors = append(floors.Floors, g.floor)
		}
	}
	if proto.Equal(floors, n.floors) {
		n.hasNewFloors = false
		return nil
	}
	return floors
}

// raiseFloor notes that the group's owner has reported confirmed.
func (c *Coordinator) raiseFloor(g *group, confirmed uint64) {
	if confirmed <= g.floor {
		return
	}
	g.floor, g.floorRaiseTime = confirmed, c.getTime()
	if owner := c.nodes[g.record.Owner.Node]; owner != nil {
		owner.hasNewFloors = true
	}
}
