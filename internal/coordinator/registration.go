package coordinator

import (
	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// incarnationsPerRebuild lifts a new incarnation above any that a node remembers and a rebuild has forgotten.
const incarnationsPerRebuild = 1_000_000

// getFirstIncarnation returns the lowest incarnation for a node of which the quorum knows no process.
func (c *Coordinator) getFirstIncarnation() uint64 {
	return c.cluster.GetQuorumGeneration()*incarnationsPerRebuild + 1
}

// getMinIncarnation returns the lowest incarnation in which a process of n may serve.
func (n *node) getMinIncarnation() uint64 { return max(n.record.Incarnation, n.record.MinIncarnation) }

// canKeepStoreID reports whether the store that a starting process found is the one that the quorum knows, or a
// later one. The ID of a later one is either in no record yet, or in a record that this cache lacks.
func (n *node) canKeepStoreID() bool {
	storeID := n.status.Found.GetStoreId()
	isLater := storeID != n.record.StoreId && n.status.Found.GetIncarnation() > n.record.Incarnation
	return storeID != 0 && (n.record.StoreId == 0 || isLater || storeID == n.record.StoreId && !n.isRestored())
}

// isIdentityValid reports whether the identity that a starting process has stored may enter the quorum.
// It may come from a coordinator whose cache was too old to show that the store ID must change.
func (n *node) isIdentityValid() bool {
	isNew := n.status.Incarnation > n.record.Incarnation && n.status.Incarnation >= n.record.MinIncarnation
	return n.status.HasIdentity && isNew && (n.status.StoreId != n.status.Found.GetStoreId() || n.canKeepStoreID())
}

// isStarting is also true for a registered process that a late or second registration has given a higher incarnation.
func (n *node) isStarting() bool {
	return n.status != nil && n.status.Revision == 0 && (n.status.ProcessId != n.record.ProcessId || n.status.Incarnation > n.record.Incarnation)
}

// createRegistration returns the identity for a process that has just started. An empty or old disk
// gets a new store ID, so that no record counts it until it has caught up as a new follower.
func (c *Coordinator) createRegistration(n *node) *wire.Registration {
	if !n.isStarting() || n.isIdentityValid() || c.checkQuorum() != nil || c.isProbingNodes() || c.needsConversion() {
		return nil
	}
	storeID := n.status.Found.GetStoreId()
	if !n.canKeepStoreID() {
		storeID = c.generateID()
	}
	incarnation := max(n.status.Incarnation+1, n.record.Incarnation+1, n.record.MinIncarnation)
	if n.record.ProcessId == 0 {
		incarnation = max(incarnation, c.getFirstIncarnation())
	}
	return &wire.Registration{ProcessId: n.status.ProcessId, StoreId: storeID, Incarnation: incarnation}
}

func (c *Coordinator) registerNode(task *eventloop.Task, n *node) {
	if (!n.isStarting() || !n.isIdentityValid()) && !c.isUnlistedSurvivor(n) {
		return
	}
	// The wait precedes the commit and not the registration, which may have come from another coordinator.
	if n.isStarting() && n.status.StoreId == n.status.Found.GetStoreId() && c.isAwaitingPeers(n) {
		return
	}
	next := proto.CloneOf(n.record)
	next.ProcessId, next.StoreId, next.Incarnation, next.CapacityBytes = n.status.ProcessId, n.status.StoreId, n.status.Incarnation, n.status.CapacityBytes
	isNewStore := n.record.StoreId != 0 && n.record.StoreId != next.StoreId
	// A position that the cache lacks might show that the store was restored.
	floorsKey := quorum.TableFloors.GetKey(next.Name)
	guard := quorum.Transaction{Conditions: []quorum.Condition{{Key: floorsKey, Revision: c.keyRevisions[floorsKey]}}}
	if c.commitTransactions(task, joinTransactions(guard, createPut(quorum.TableNodes.GetKey(next.Name), n.revision, next)))[0] == nil {
		c.logger.Info("registered a node", "node", next.Name, "incarnation", next.Incarnation, "is_new_store", isNewStore)
	}
}
