package coordinator

import (
	"cmp"
	"net"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

const maxNodeCount = 999

func listAddresses(record *wire.NodeRecord) []string {
	return []string{record.ControlAddress, record.PeerAddress, record.NbdAddress}
}

// AddNode implements AdminService. For an existing node of the same region, it changes the addresses
// and the failure domain.
func (c *Coordinator) AddNode(task *eventloop.Task, request *epochvolv1.AddNodeRequest) (*epochvolv1.AddNodeResponse, error) {
	if err := validateName("node", request.Name); err != nil {
		return nil, err
	}
	if _, err := c.findRegion(request.Region); err != nil {
		return nil, err
	}
	if err := config.ValidateFailureDomain(request.FailureDomain); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return &epochvolv1.AddNodeResponse{}, c.applyRequest(task, request, func() ([]quorum.Transaction, error) {
		removed := c.names[quorum.TableRemovedNodes.GetKey(request.Name)].record
		next := &wire.NodeRecord{Name: request.Name, Region: request.Region, Incarnation: removed.GetLastGeneration(), StoreId: removed.GetRemovedStore().GetStoreId()}
		// A process from before a removal has missed every fence since.
		next.MinIncarnation = max(next.Incarnation+1, c.getFirstIncarnation())
		next.IsJoining = true
		var revision int64
		if n := c.nodes[request.Name]; n != nil {
			next, revision = proto.CloneOf(n.record), n.revision
		} else if len(c.nodes) >= maxNodeCount {
			return nil, createError(connect.CodeResourceExhausted, "the cluster has reached the limit of %d nodes", maxNodeCount)
		}
		if next.Region != request.Region {
			return nil, createError(connect.CodeAlreadyExists, "node %s already exists in region %s", next.Name, next.Region)
		}
		next.ControlAddress, next.PeerAddress, next.NbdAddress = request.ControlAddress, request.PeerAddress, request.NbdAddress
		next.FailureDomain = request.FailureDomain
		for _, address := range listAddresses(next) {
			if _, _, err := net.SplitHostPort(address); err != nil {
				return nil, createError(connect.CodeInvalidArgument, "invalid address %q of node %s: %w", address, next.Name, err)
			}
			for _, other := range c.nodeList {
				// A node that no longer answers there may have exchanged its addresses with this one.
				mayHaveMoved := revision != 0 && other.wasPolled && !other.isReachable(c.getTime())
				if other.record.Name != next.Name && !mayHaveMoved && slices.Contains(listAddresses(other.record), address) {
					return nil, createError(connect.CodeAlreadyExists, "node %s already has address %s", other.record.Name, address)
				}
			}
		}
		transaction := createPut(quorum.TableNodes.GetKey(next.Name), revision, next)
		if floorsKey := quorum.TableFloors.GetKey(next.Name); revision == 0 && next.StoreId != 0 {
			transaction = joinTransactions(transaction, createPut(floorsKey, c.keyRevisions[floorsKey], removed.RemovedStore))
		}
		return []quorum.Transaction{transaction}, nil
	})
}

func (c *Coordinator) findNode(name string) (*node, error) {
	if n := c.nodes[name]; n != nil {
		return n, nil
	}
	return nil, createError(connect.CodeNotFound, "node %q does not exist", name)
}

// requireOtherNode returns a transaction without changes that commits only while a node of n's
// region takes replicas, other than n and leavingNames.
func requireOtherNode(n *node, leavingNames ...string) (quorum.Transaction, error) {
	for _, other := range n.region.nodes {
		if other != n && !other.record.IsDraining && !slices.Contains(leavingNames, other.record.Name) {
			return quorum.Transaction{Conditions: []quorum.Condition{{Key: quorum.TableNodes.GetKey(other.record.Name), Revision: other.revision}}}, nil
		}
	}
	if len(leavingNames) > 1 {
		return quorum.Transaction{}, createError(connect.CodeFailedPrecondition,
			"no other node of region %s takes replicas: add another node first", n.region.name)
	}
	return quorum.Transaction{}, createError(connect.CodeFailedPrecondition, "node %s is the last of region %s that takes replicas: add another node first", n.record.Name, n.region.name)
}

// DrainNode implements AdminService.
func (c *Coordinator) DrainNode(task *eventloop.Task, request *epochvolv1.DrainNodeRequest) (*epochvolv1.DrainNodeResponse, error) {
	names := slices.Compact(slices.Sorted(slices.Values(request.Names)))
	if len(names) == 0 {
		names = []string{request.Name}
	} else if request.Name != "" {
		return nil, createError(connect.CodeInvalidArgument, "exactly one of name and names must be set")
	}
	return &epochvolv1.DrainNodeResponse{}, c.applyRequest(task, request, func() ([]quorum.Transaction, error) {
		var groupChanges []quorum.Transaction
		var nodeChanges quorum.Transaction
		for _, name := range names {
			n, err := c.findNode(name)
			if err != nil {
				return nil, err
			}
			next := proto.CloneOf(n.record)
			next.IsDraining = !request.IsCancelled
			nodeChanges = joinTransactions(nodeChanges, createPut(quorum.TableNodes.GetKey(name), n.revision, next))
			if request.IsCancelled {
				continue
			}
			guard, err := requireOtherNode(n, names...)
			if err != nil {
				return nil, err
			}
			abandoned, err := c.abandonReferenceCopies(n, request.Force)
			if err != nil {
				return nil, err
			}
			nodeChanges, groupChanges = joinTransactions(nodeChanges, guard), append(groupChanges, abandoned...)
		}
		return append(groupChanges, nodeChanges), nil
	})
}

// RemoveNode implements AdminService. It removes only a node that is drained.
func (c *Coordinator) RemoveNode(task *eventloop.Task, request *epochvolv1.RemoveNodeRequest) (*epochvolv1.RemoveNodeResponse, error) {
	var archiveErr error
	if n := c.nodes[request.Name]; n != nil && !request.AbandonLostWrites {
		archiveErr = c.verifyRemainingArchives(task, n)
	}
	return &epochvolv1.RemoveNodeResponse{}, c.applyRequest(task, request, func() ([]quorum.Transaction, error) {
		n, err := c.findNode(request.Name)
		var guard quorum.Transaction
		if err == nil {
			guard, err = requireOtherNode(n)
		}
		if err != nil {
			return nil, err
		}
		abandonedCounts, err := c.checkRepairSources(n, request.AbandonLostWrites)
		if err != nil {
			return nil, err
		}
		if !n.record.IsDraining && n.isUp(c.getTime()) || n.roleCounts != abandonedCounts {
			return nil, createError(connect.CodeFailedPrecondition, "node %s is not drained: run `epochvol node drain %s` first", request.Name, request.Name)
		}
		if err := cmp.Or(c.checkLostWritesMoved(n, request.AbandonLostWrites), archiveErr); err != nil {
			return nil, err
		}
		if err := c.checkReadersClosed(n); err != nil {
			return nil, err
		}
		floorsKey, removedKey := quorum.TableFloors.GetKey(request.Name), quorum.TableRemovedNodes.GetKey(request.Name)
		guard = joinTransactions(guard, createPut(removedKey, c.names[removedKey].revision, &wire.NameRecord{
			LastGeneration: n.record.Incarnation, RemovedStore: &wire.FloorRecord{StoreId: n.record.StoreId, StorePosition: n.getStorePosition(), RemovedProcessId: n.record.ProcessId},
		}))
		return []quorum.Transaction{joinTransactions(
			joinTransactions(guard, createDelete(quorum.TableNodes.GetKey(request.Name), n.revision)), createDelete(floorsKey, c.keyRevisions[floorsKey]),
		)}, nil
	})
}
