package rebuild

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// CounterMargin lifts a group's version and next epoch above any that only an unreachable node knows.
const CounterMargin = 1000

// volumeIDMargin is twice the limit of a group's volumes. Each skipped ID costs every replica a deletion mark.
const volumeIDMargin = 128

// GenerationsPerRebuild lifts a new volume's generation above that of any deleted volume, whose name the rebuild has forgotten.
const GenerationsPerRebuild = 1_000_000

// tombstonesPerRecord keeps the number of a rebuild's transactions low.
const tombstonesPerRecord = 1024

type rebuiltGroup struct {
	record *wire.GroupRecord
	// holder is the most up-to-date node that stores the group. It decides clashes of names.
	holder *wire.NodeMetadata
	// hasOwnerRecord means that the rebuild has read the record on the owner's store.
	hasOwnerRecord bool
}

func compareHolders(a, b *wire.NodeMetadata) int {
	return cmp.Or(cmp.Compare(a.QuorumGeneration, b.QuorumGeneration), cmp.Compare(a.QuorumRevision, b.QuorumRevision))
}

// deriveRecords requires dumps without invalid replicas.
func deriveRecords(nodes []*wire.NodeRecord, dumps []Dump, emptyQuorumID uint64) *Plan {
	plan := &Plan{nodes: map[string]*wire.NodeRecord{}, groups: selectNewestRecords(dumps), deletedGroupIDs: listTombstones(dumps)}
	for _, n := range nodes {
		plan.nodes[n.Name] = &wire.NodeRecord{
			Name: n.Name, Region: n.Region, FailureDomain: n.FailureDomain,
			ControlAddress: n.ControlAddress, PeerAddress: n.PeerAddress, NbdAddress: n.NbdAddress,
		}
	}
	plan.resolveNameClashes()
	plan.inferIdentities(dumps)
	plan.applyStatuses(dumps, emptyQuorumID)
	generation := getNextGeneration(dumps)
	for _, g := range plan.groups {
		// Each quorum since that of the group's holder may have raised the counters on an absent node.
		record, margin := g.record, CounterMargin*(generation-g.holder.QuorumGeneration)
		// No incarnation is 0, so the planner recovers the group to its owner, in a new epoch and without loss.
		record.EndedOwnerIncarnation = record.GetEpochIncarnation()
		record.OwnerIncarnation, record.Revision = 0, 0
		record.Version, record.MinNextEpoch = record.Version+margin, max(record.Epoch, record.MinNextEpoch)+margin
		// A replica can hold the pin of a snapshot, or the blocks of a member, that the rebuild has forgotten.
		record.LastSnapshotId += CounterMargin
		// An unreachable owner may have reset a remote copy under a later record.
		record.IsRemotePrefixWhole = record.IsRemotePrefixWhole && g.hasOwnerRecord
		if record.Name != "" {
			record.LastVolumeId += volumeIDMargin
		}
		for _, volume := range record.Volumes {
			if volume.IsSynchronous { // An unreachable owner may follow a later record, in asynchronous mode.
				volume.LastAsyncSequence = wire.UnknownSequence
			}
		}
	}
	plan.fenceUncertainAttachments(dumps)
	return plan
}

// selectNewestRecords returns a copy of each group's record with the highest epoch and version.
func selectNewestRecords(dumps []Dump) []*rebuiltGroup {
	groups := map[uint64]*rebuiltGroup{}
	for _, dump := range dumps {
		for _, replica := range dump.Replicas {
			record := replica.Record
			if record == nil {
				continue
			}
			g := groups[record.Id]
			if g == nil {
				g = &rebuiltGroup{holder: dump.Node}
				groups[record.Id] = g
			}
			if cmp.Or(cmp.Compare(record.Epoch, g.record.GetEpoch()), cmp.Compare(record.Version, g.record.GetVersion())) > 0 {
				g.record = proto.CloneOf(record)
			}
			if compareHolders(dump.Node, g.holder) > 0 {
				g.holder = dump.Node
			}
		}
	}
	for _, dump := range dumps {
		for _, replica := range dump.Replicas {
			if replica.Record != nil {
				g := groups[replica.Record.Id]
				raiseCounters(g.record, replica.Record)
				g.hasOwnerRecord = g.hasOwnerRecord || dump.Node.StoreId == g.record.Owner.StoreId
			}
		}
		// The floors were only in the lost quorum, but each owner that still serves knows its own.
		for _, status := range dump.Status.Groups {
			if g := groups[status.Id]; g != nil && g.record.Epoch == status.Epoch {
				g.record.Floor = max(g.record.Floor, status.Confirmed)
			}
		}
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b *rebuiltGroup) int { return cmp.Compare(a.record.Id, b.record.Id) })
}

// raiseCounters makes selected follow other, which may have continued an earlier epoch after a forced
// rebuild. A node ignores a record whose version is below its own.
func raiseCounters(selected, other *wire.GroupRecord) {
	selected.Version = max(selected.Version, other.Version)
	selected.MinNextEpoch = max(selected.MinNextEpoch, other.MinNextEpoch)
	selected.LastSnapshotId = max(selected.LastSnapshotId, other.LastSnapshotId)
	selected.LastVolumeId = max(selected.LastVolumeId, other.LastVolumeId)
}

// resolveNameClashes removes each volume whose name was deleted and created again while one of its nodes was away.
// Generations are comparable only within one quorum, since a rebuild forgets those of deleted volumes.
func (p *Plan) resolveNameClashes() {
	volumeOwners, groupOwners := map[string]*rebuiltGroup{}, map[string]*rebuiltGroup{}
	for _, g := range p.groups {
		for _, volume := range g.record.Volumes {
			if other := volumeOwners[volume.Name]; other == nil || cmp.Or(cmp.Compare(g.holder.QuorumGeneration, other.holder.QuorumGeneration),
				cmp.Compare(volume.Generation, other.record.FindVolume(volume.Name).Generation)) > 0 {
				volumeOwners[volume.Name] = g
			}
		}
	}
	p.groups = slices.DeleteFunc(p.groups, func(g *rebuiltGroup) bool {
		g.record.Volumes = slices.DeleteFunc(g.record.Volumes, func(volume *wire.VolumeRecord) bool { return volumeOwners[volume.Name] != g })
		return len(g.record.Volumes) == 0
	})
	for _, g := range p.groups {
		if other := groupOwners[g.record.Name]; other == nil || compareHolders(g.holder, other.holder) > 0 {
			groupOwners[g.record.Name] = g
		}
	}
	for _, g := range p.groups {
		if groupOwners[g.record.Name] != g {
			g.record.Name = ""
		}
	}
}

// inferIdentities gives each node the store ID of the highest incarnation that the other nodes know of it.
func (p *Plan) inferIdentities(dumps []Dump) {
	noteIdentity := func(name string, storeID, incarnation uint64) {
		if record := p.nodes[name]; record != nil && (record.StoreId == 0 || incarnation > record.Incarnation) {
			record.StoreId, record.Incarnation = storeID, max(incarnation, record.Incarnation)
		}
	}
	for _, dump := range slices.SortedStableFunc(slices.Values(dumps), func(a, b Dump) int { return compareHolders(a.Node, b.Node) }) {
		for _, name := range dump.Directory.GetNodeNames() {
			if record := p.nodes[name]; record != nil {
				record.IsDraining = slices.Contains(dump.Directory.DrainingNodeNames, name)
			}
		}
		for _, peer := range dump.Peers {
			noteIdentity(peer.Name, peer.StoreId, peer.Incarnation)
			if record := p.nodes[peer.Name]; record != nil {
				record.IsDraining, record.CapacityBytes = peer.IsDraining, peer.CapacityBytes
				record.VolatileSealIncarnation = max(record.VolatileSealIncarnation, peer.VolatileSealIncarnation)
			}
		}
	}
	for _, g := range p.groups {
		noteIdentity(g.record.Owner.Node, g.record.Owner.StoreId, g.record.GetEpochIncarnation())
		for _, follower := range g.record.Followers {
			if follower.State == wire.FollowerState_FOLLOWER_STATE_COUNTED {
				noteIdentity(follower.Member.Node, follower.Member.StoreId, 0)
			}
		}
	}
	for _, member := range p.listUncountedStores() {
		noteIdentity(member.GetNode(), member.GetStoreId(), 0)
	}
}

// listUncountedStores returns every other store that a record names, since each may hold a copy or
// lost writes. Of two stores of one node, the one that is more likely to exist comes first.
func (p *Plan) listUncountedStores() (members []*wire.Member) {
	for _, g := range p.groups {
		for _, follower := range g.record.Followers {
			members = append(members, follower.Member)
		}
	}
	reports := p.listReportsByRecency()
	for _, report := range reports {
		members = append(members, report.ListArchiveSources()...)
		members = append(members, report.ListRetainingMirrors()...)
	}
	for _, report := range reports {
		members = append(members, report.ListMirrors()...)
	}
	return members
}

// listReportsByRecency returns the reports of all groups, newest first. Those that await their
// old owner precede the others, since the replacement of its store would have given them a note.
func (p *Plan) listReportsByRecency() []*wire.FailoverReport {
	var reports []*wire.FailoverReport
	for _, g := range p.groups {
		reports = append(reports, g.record.Reports...)
	}
	slices.SortStableFunc(reports, func(a, b *wire.FailoverReport) int {
		switch {
		case a.IsItemizable() == b.IsItemizable():
			return cmp.Compare(b.DetectedUnixNanoseconds, a.DetectedUnixNanoseconds)
		case a.IsItemizable():
			return -1
		}
		return 1
	})
	return reports
}

// applyStatuses replaces what was inferred with what each node says of itself, unless its store is empty or older.
// Such a store, like any process without a record of its own, then registers in the usual way.
func (p *Plan) applyStatuses(dumps []Dump, emptyQuorumID uint64) {
	hasAnswered := map[string]bool{}
	for _, dump := range dumps {
		record, status := p.nodes[dump.Node.NodeName], dump.Status
		if record == nil {
			continue
		}
		hasAnswered[record.Name], record.CapacityBytes = true, status.CapacityBytes
		switch found := status.Found; {
		case status.HasIdentity && status.Incarnation >= record.Incarnation && status.QuorumId != emptyQuorumID:
			record.StoreId, record.Incarnation, record.ProcessId = status.StoreId, status.Incarnation, status.ProcessId
		case status.Revision != 0:
			record.MinIncarnation = status.Incarnation + 1 // Other nodes may know a higher one.
		case found.GetStoreId() != 0 && found.Incarnation >= record.Incarnation:
			record.StoreId, record.Incarnation = found.StoreId, found.Incarnation
		}
	}
	for _, name := range slices.Sorted(maps.Keys(p.nodes)) {
		if !hasAnswered[name] {
			p.Warnings = append(p.Warnings, fmt.Sprintf("node %s did not answer; it rejoins when it returns", name))
		}
	}
}

// listUnknownNodes returns the nodes of directory, owners and counted followers that the quorum does not list.
func (p *Plan) listUnknownNodes(directory *wire.NodeDirectory) []string {
	names := slices.Clone(directory.GetNodeNames())
	for _, g := range p.groups {
		names = append(names, g.record.Owner.Node)
		for _, follower := range g.record.Followers {
			if follower.State == wire.FollowerState_FOLLOWER_STATE_COUNTED {
				names = append(names, follower.Member.Node)
			}
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return p.nodes[name] != nil })
}

// ListValues returns every value of the rebuilt quorum but the cluster's record, by key.
func (p *Plan) ListValues() map[string]proto.Message {
	values := map[string]proto.Message{}
	for _, g := range p.groups {
		record := g.record
		values[quorum.GetGroupKey(record.Id)] = record
		if record.Name != "" {
			values[quorum.TableGroupNames.GetKey(record.Name)] = &wire.NameRecord{GroupId: record.Id}
		}
		for _, volume := range record.Volumes {
			values[quorum.TableVolumeNames.GetKey(volume.Name)] = &wire.NameRecord{GroupId: record.Id}
		}
	}
	for ids := range slices.Chunk(p.deletedGroupIDs, tombstonesPerRecord) {
		values[quorum.GetDeletionKey(ids[0])] = &wire.DeletionRecord{GroupIds: ids}
	}
	for name, record := range p.nodes {
		values[quorum.TableNodes.GetKey(name)] = record
		values[quorum.TableRegions.GetKey(record.Region)] = &wire.RegionRecord{State: p.regionStates[record.Region]}
	}
	return values
}
