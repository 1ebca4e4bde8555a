package simulation

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/wire"
)

// lazyText is an argument of tracef that costs nothing unless the run is traced.
type lazyText func() string

func (t lazyText) String() string { return t() }

// describeMessage removes the random spaces of Protobuf's text format, and shortens long messages.
func describeMessage(message proto.Message) string {
	return fmt.Sprintf("%.400s", strings.Join(strings.Fields(fmt.Sprint(message)), " "))
}

func (s *simulation) describeRequest(request *wire.NodeRequest) string {
	text := strings.TrimPrefix(fmt.Sprintf("%T", request.Kind), "*wire.NodeRequest_")
	for _, record := range request.GetSeal().GetRecords() {
		text += fmt.Sprintf(" %s epoch %d version %d", s.findGroup(record.Id).name, record.Epoch, record.Version)
	}
	for _, fetch := range request.GetFetch().GetGroups() {
		text += fmt.Sprintf(" %s %s", s.findGroup(fetch.GroupId).name, describeMessage(fetch))
	}
	return text
}

func describeRecord(record *wire.GroupRecord) string {
	text := fmt.Sprintf("version=%d epoch=%d fork=%d floor=%d owner=%s/%04x#%d target=%q vacated=%q", record.Version, record.Epoch, record.GetFork(), record.Floor,
		record.Owner.Node, uint16(record.Owner.StoreId), record.OwnerIncarnation, record.TargetRegion, record.VacatedNode)
	for _, follower := range record.Followers {
		text += fmt.Sprintf(" %s=%s/%04x#%d(%s)", strings.TrimPrefix(follower.Role.String(), "ROLE_"), follower.Member.Node, uint16(follower.Member.StoreId),
			follower.Number, strings.TrimPrefix(follower.State.String(), "FOLLOWER_STATE_"))
		if follower.IsFullWitness {
			text += "(full)"
		}
	}
	text += fmt.Sprintf(" remote_copies=%d is_remote_prefix_whole=%t", record.RemoteCopies, record.IsRemotePrefixWhole)
	for _, volume := range record.Volumes {
		text += fmt.Sprintf(" volume%d=%s", volume.Id, volume.GetExportName())
	}
	for _, snapshot := range record.Snapshots {
		text += fmt.Sprintf(" snapshot%d=%d", snapshot.Id, snapshot.Sequence)
	}
	for _, report := range record.Reports {
		text += fmt.Sprintf(" report%d=(%s loss=%t complete=%t void=%d note=%t)", report.NewEpoch, report.Reason, report.IsLossPossible,
			report.IsComplete, len(report.VoidGuarantees), report.ItemizationNote != "")
	}
	return text
}

// traceReplicas writes the state of every replica.
func (s *simulation) traceReplicas() {
	for _, g := range s.groups {
		s.writeTrace("%s (%x): deleted=%t %s", g.name, g.id, g.isDeleted, describeRecord(g.record))
		for _, n := range s.nodes {
			if n.instance != nil {
				replica := n.instance.getReplica(g)
				s.writeTrace("  %s: epoch=%d version=%d sealed=%d ranges=%v horizon=%d pins=%v holes=%v", n.name, replica.Record.GetEpoch(), replica.Record.GetVersion(),
					replica.SealedEpoch, replica.Ranges, replica.Horizon, replica.ReplicaState.Pins, replica.Holes)
			}
		}
	}
}
