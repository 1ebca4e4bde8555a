package simulation

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// The model learns of confirmations, seals and fetches from the messages that each process sends.

func (s *simulation) decodeHeader(data []byte) *wire.PeerMessage {
	const prefixBytes = 8
	header := &wire.PeerMessage{}
	if err := proto.Unmarshal(data[prefixBytes:][:binary.LittleEndian.Uint32(data)], header); err != nil {
		s.reportFailure("decode the header of a peer message: %v", err)
	}
	return header
}

// inspectMessage records each confirmation that the process sends, and checks a sample of its log batches.
func (i *instance) inspectMessage(from *endpoint, data []byte) {
	s, isRemote := i.simulation, from.node.region != from.remote.node.region
	isStoreSuspect := i.hasDiskError || i.node.hasFlippedBit
	if from.lane == replication.LaneLease && from.isOpener || from.lane == replication.LaneLog && from.isOpener && !isStoreSuspect && isRemote && !s.hasChance(2) {
		return
	}
	header := s.decodeHeader(data)
	i.checkStreamStarts(header.GetLogBatch())
	fragmentErr := header.GetLogBatch().VisitFragments(func(record wire.Fragment) error {
		e := s.findEpoch(s.findGroup(record.GroupID), record.Epoch)
		if i.observeAppends(); record.Sequence > uint64(len(e.log)) {
			i.appendEntry(e, &store.Record{
				Sequence: store.Sequence(record.Sequence), Kind: store.RecordKind(record.Kind), Volume: store.VolumeID(record.VolumeID), Offset: record.Offset, Length: record.Length,
			})
		}
		if record.Sequence != 0 && isRemote && !isStoreSuspect {
			i.checkDurability(e, record.Sequence, "sent to another region")
		}
		return nil
	})
	confirmationErr := header.GetLogReply().VisitConfirmations(func(confirmation wire.Confirmation) {
		e, end := s.findEpoch(s.findGroup(confirmation.GroupID), confirmation.Epoch), confirmation.RangeBounds[len(confirmation.RangeBounds)-1]
		s.writeTrace("%s confirms %s: %v", i.name, e, confirmation.RangeBounds)
		if slices.Contains(e.sealedStores, i.getIdentity().StoreId) {
			s.reportFailure("node %s confirmed sequence %d of %s after it had sealed that epoch", i.name, end, e)
		}
		if !isRemote {
			e.mirrored = max(e.mirrored, end)
			return
		}
		if e.group.record.FindLearner(wire.Role_ROLE_STANDBY).GetNumber() != confirmation.FollowerNumber {
			e.noteConfirmation(end)
		}
		i.observeProgress(e, &confirmation)
		i.sampleDurability(e, end, "confirmed")
	})
	i.observeForkReply(header.GetForkReply(), isRemote)
	i.observeTailReply(header.GetTailReply())
	i.observeRelayReport(header.GetRelayReport())
	i.observeSourceRequest(header.GetSourceRequest(), from.remote.node)
	if err := errors.Join(fragmentErr, confirmationErr); err != nil {
		s.reportFailure("decode a message of node %s: %v", i.name, err)
	}
}

// observeForkReply applies the rules of a confirmation to each fork of reply, which may be nil.
func (i *instance) observeForkReply(reply *wire.ForkList, isRemote bool) {
	s := i.simulation
	for _, fork := range reply.GetForks() {
		e := s.findEpoch(s.findGroup(fork.GroupId), fork.Epoch)
		s.countPath("fork confirmed on the lease session")
		s.writeTrace("%s confirms the fork of %s", i.name, e)
		replica, isSealed := i.getReplica(e.group), slices.Contains(e.sealedStores, i.getIdentity().StoreId)
		isBehind := replica.Record.GetEpoch() == e.number && getReplicaEnd(replica.ReplicaState) < e.getFork()
		// An empty range confirms only what another region already holds.
		if !isRemote || isSealed || isBehind || e.getRemoteEnd() < e.getFork() {
			s.reportFailure("node %s confirmed the fork of %s: isRemote=%t isSealed=%t ranges=%v remoteEnd=%d", i.name, e, isRemote, isSealed, replica.Ranges, e.getRemoteEnd())
		}
		e.noteConfirmation(e.getFork())
		i.checkDurability(e, e.getFork(), "confirmed")
	}
}

// observeSourceRequest counts the requests of the relay, and lets faults interrupt them. request may be nil.
func (i *instance) observeSourceRequest(request *wire.SourceRequest, source *node) {
	if request == nil || request.Operation > wire.SourceOperation_SOURCE_OPERATION_RECORDS {
		return
	}
	s := i.simulation
	if replica := i.getReplica(s.findGroup(request.GroupId)); replica.SealedEpoch < request.Epoch && replica.Record.GetOwner().GetNode() != source.name {
		s.countPath("relay")
		s.writeTrace("%s fetches (%d, %d] from %s", i.name, request.After, request.Through, source.name)
		s.triggerFault()
	}
}

// inspectCall observes the answer to a coordinator's call.
func (i *instance) inspectCall(t *term, request *wire.NodeRequest, response *wire.NodeResponse) {
	s := i.simulation
	if request.GetSynchronize() == nil || response.Error != "" {
		s.writeTrace("%s answers %s: %s: %s", i.name, t.name, lazyText(func() string { return s.describeRequest(request) }), lazyText(func() string { return describeMessage(response) }))
	}
	if request.GetSealDeletions() != nil {
		i.simulation.countPath("deletion sealed on a follower")
		return
	}
	if request.GetSeal().GetIsFence() {
		s.checkFences(request.GetSeal().Records)
		return
	}
	for index, result := range response.Seals {
		if record := request.GetSeal().Records[index]; !result.IsSuperseded && !request.GetSeal().IsPreview {
			e := s.findEpoch(s.findGroup(record.Id), record.Epoch)
			if result.IsVolatile {
				i.observeVolatileSeal(e, result)
				continue
			}
			e.sealedStores = append(e.sealedStores, request.StoreId)
			i.observeSealedEnd(e, result)
			if result.LeaseRemainingNanoseconds > 0 {
				s.countPath("seal with an unexpired lease")
			}
			i.sampleSealDurability(e)
			s.triggerFault()
		}
	}
	for index, fetch := range request.GetFetch().GetGroups() {
		if response.Error == "" && response.Results[index].Error == "" {
			s.countPath("fetch")
			i.checkDurability(s.findEpoch(s.findGroup(fetch.GroupId), fetch.Epoch), fetch.Fork, "fetched")
			s.triggerFault()
		}
	}
	for _, result := range response.Results {
		if result.OwnerDigest != result.StandbyDigest && s.divergentNode == nil {
			s.reportFailure("node %s found that its standby's digest differs at sequence %d", i.name, result.Sequence)
		}
	}
	if drill := request.GetDrill(); drill.GetLifetimeNanoseconds() > 0 && response.Drill != nil {
		i.drillSequences[drill.DrillId] = response.Drill.Sequence
	}
}
