package replication

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func pollEngine(e *Engine, assignment *wire.Assignment) (status *wire.NodeStatus) {
	e.HandleRequest(&wire.NodeRequest{
		FormatVersion: wire.FormatVersion, NodeName: e.options.NodeName,
		Kind: &wire.NodeRequest_Synchronize{Synchronize: &wire.SynchronizeRequest{Assignment: assignment}},
	}, func(response *wire.NodeResponse) { status = response.Status })
	return status
}

func startEngineOfVersion2(t *testing.T) *Engine {
	e := startTestMirror(t).engine
	e.revision, e.identity.QuorumId, e.identity.FormatVersion = 1, 1, 2
	return e
}

func TestOnlyAcceptedAssignmentRaisesFormatVersion(t *testing.T) {
	e := startEngineOfVersion2(t)
	for _, assignment := range []*wire.Assignment{nil, {QuorumId: 2, Revision: 2}} {
		if status := pollEngine(e, assignment); e.identity.FormatVersion != 2 || status.FormatVersion != 2 {
			t.Errorf("after {%v} the version is %d and the status is {%v}, expected version 2", assignment, e.identity.FormatVersion, status)
		}
	}
	status := pollEngine(e, &wire.Assignment{QuorumId: 1, BaseRevision: 1, Revision: 2})
	if e.identity.FormatVersion != wire.FormatVersion || status.FormatVersion != wire.FormatVersion {
		t.Errorf("the version is %d and the status is {%v}, expected version %d", e.identity.FormatVersion, status, wire.FormatVersion)
	}
}

func TestUpgradeVoidsTombstoneOfExistingGroup(t *testing.T) {
	e := startEngineOfVersion2(t)
	e.addTombstones([]uint64{1, 2})
	pollEngine(e, &wire.Assignment{QuorumId: 1, BaseRevision: 1, Revision: 2, ExistingGroupIds: []uint64{1}})
	if actual := e.identity.DeletedGroupIds; !slices.Equal(actual, []uint64{2}) {
		t.Errorf("the tombstones are %v, expected [2]", actual)
	}
}

func TestRequestOfUnsupportedReleaseNamesUpgradePath(t *testing.T) {
	e := startEngineOfVersion2(t)
	var response *wire.NodeResponse
	e.HandleRequest(&wire.NodeRequest{
		FormatVersion: wire.MinLiveFormatVersion - 1, NodeName: e.options.NodeName,
		Kind: &wire.NodeRequest_Synchronize{Synchronize: &wire.SynchronizeRequest{}},
	}, func(result *wire.NodeResponse) { response = result })
	if !strings.Contains(response.GetError(), "rolling upgrade to 0.5.0") {
		t.Errorf("the response is {%v}, expected a refusal with the upgrade path", response)
	}
}

type discardingSession struct{ Session }

func (*discardingSession) Close() {}

func TestSessionToEndedIncarnationIsClosed(t *testing.T) {
	e := startTestMirror(t).engine
	for minIncarnation, expectsClose := range map[uint64]bool{1: false, 2: true} {
		p := e.getPeer("outdated")
		p.record, p.incarnation = &wire.NodeRecord{Name: p.name, Incarnation: 1, MinIncarnation: minIncarnation}, 1
		l := &link{session: &discardingSession{}, peer: p, lane: LaneLog}
		e.sessions[l.session] = l
		e.HandleMessage(l.session, &Message{header: &wire.PeerMessage{Kind: &wire.PeerMessage_LogBatch{}}})
		if l.isClosed != expectsClose {
			t.Errorf("minIncarnation=%d: isClosed=%t, expected %t", minIncarnation, l.isClosed, expectsClose)
		}
	}
}
