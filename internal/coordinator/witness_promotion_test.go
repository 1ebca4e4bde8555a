package coordinator

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestFailoverPromotesTheReplicaWithFarLessToFetch(t *testing.T) {
	for _, test := range []struct {
		standbyEnd, standbyBytes, witnessBytes uint64
		expectedNode                           string
	}{
		{1, 4096, 300e6, "witness"},
		{1, 4096, 1e6, "standby"},
		{1, 200e6, 300e6, "standby"},
		{9, 4096, 300e6, "standby"},
	} {
		c := &Coordinator{}
		c.nodes = map[string]*node{}
		r := &recovery{cause: causeRegionLoss, record: &wire.GroupRecord{Owner: &wire.Member{Node: "owner", Region: "east"}}}
		r.choice.fork = 9
		addReplica := func(name string, role wire.Role, dataBytes uint64, ranges ...*wire.SequenceRange) {
			member := &wire.Member{Node: name, Region: name, StoreId: 1}
			c.nodes[name] = &node{record: &wire.NodeRecord{Name: name, StoreId: 1}}
			r.record.Followers = append(r.record.Followers, &wire.Follower{Member: member, Role: role})
			result := &wire.SealResult{Ranges: ranges, DataBytes: dataBytes}
			r.replicas = append(r.replicas, &sealedReplica{member: member, SealResult: result})
		}
		addReplica("standby", wire.Role_ROLE_STANDBY, test.standbyBytes, &wire.SequenceRange{End: test.standbyEnd})
		addReplica("witness", wire.Role_ROLE_WITNESS, test.witnessBytes, &wire.SequenceRange{}, &wire.SequenceRange{Start: 1, End: 9})
		if err := c.chooseCandidate(r); err != nil || r.candidate.member.Node != test.expectedNode {
			t.Errorf("%+v: candidate=%v error=%v", test, r.candidate, err)
		}
	}
}
