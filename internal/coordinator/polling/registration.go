package polling

import (
	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// CanKeepStoreID reports whether the store that a starting process found is the one that the quorum knows, or a
// later one. The ID of a later one is either in no record yet, or in a record that this cache lacks.
func CanKeepStoreID(n *clusterstate.Node) bool {
	storeID := n.Status.Found.GetStoreId()
	isLater := storeID != n.Record.StoreId && n.Status.Found.GetIncarnation() > n.Record.Incarnation
	return storeID != 0 && (n.Record.StoreId == 0 || isLater || storeID == n.Record.StoreId && !isRestored(n))
}

// isIdentityValid reports whether the identity that a starting process has stored may enter the quorum.
// It may come from a coordinator whose cache was too old to show that the store ID must change.
func isIdentityValid(n *clusterstate.Node) bool {
	isNew := n.Status.Incarnation > n.Record.Incarnation && n.Status.Incarnation >= n.Record.MinIncarnation
	return n.Status.HasIdentity && isNew && (n.Status.StoreId != n.Status.Found.GetStoreId() || CanKeepStoreID(n))
}

// isStarting is also true for a registered process that a late or second registration has given a higher incarnation.
func isStarting(n *clusterstate.Node) bool {
	return n.Status != nil && n.Status.Revision == 0 && (n.Status.ProcessId != n.Record.ProcessId || n.Status.Incarnation > n.Record.Incarnation)
}

// createRegistration returns the identity for a process that has just started. An empty or old disk
// gets a new store ID, so that no record counts it until it has caught up as a new follower.
func (c *Poller) createRegistration(n *clusterstate.Node) *wire.Registration {
	if !isStarting(n) || isIdentityValid(n) || c.CheckQuorum() != nil || c.IsProbingNodes() || c.NeedsConversion() {
		return nil
	}
	storeID := n.Status.Found.GetStoreId()
	if !CanKeepStoreID(n) {
		storeID = c.GenerateID()
	}
	incarnation := max(n.Status.Incarnation+1, n.Record.Incarnation+1, n.Record.MinIncarnation)
	if n.Record.ProcessId == 0 {
		incarnation = max(incarnation, c.GetFirstIncarnation())
	}
	return &wire.Registration{ProcessId: n.Status.ProcessId, StoreId: storeID, Incarnation: incarnation}
}

func (c *Poller) registerNode(task *eventloop.Task, n *clusterstate.Node) {
	if (!isStarting(n) || !isIdentityValid(n)) && !c.service.IsUnlistedSurvivor(n) {
		return
	}
	// The wait precedes the commit and not the registration, which may have come from another coordinator.
	if isStarting(n) && n.Status.StoreId == n.Status.Found.GetStoreId() && c.isAwaitingPeers(n) {
		return
	}
	next := proto.CloneOf(n.Record)
	next.ProcessId, next.StoreId, next.Incarnation, next.CapacityBytes = n.Status.ProcessId, n.Status.StoreId, n.Status.Incarnation, n.Status.CapacityBytes
	isNewStore := n.Record.StoreId != 0 && n.Record.StoreId != next.StoreId
	// A position that the cache lacks might show that the store was restored.
	floorsKey := quorum.TableFloors.GetKey(next.Name)
	guard := quorum.Transaction{Conditions: []quorum.Condition{{Key: floorsKey, Revision: c.KeyRevisions[floorsKey]}}}
	if c.CommitTransactions(task, clusterstate.JoinTransactions(guard, clusterstate.CreatePut(quorum.TableNodes.GetKey(next.Name), n.Revision, next)))[0] == nil {
		c.Logger.Info("registered a node", "node", next.Name, "incarnation", next.Incarnation, "is_new_store", isNewStore)
	}
}
