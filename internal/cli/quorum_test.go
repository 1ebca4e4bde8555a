package cli

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestQuorumStatusHasNullForUnknownFields(t *testing.T) {
	actual, err := json.Marshal(newQuorumMemberRow(config.Controller{Name: "a", Region: "east"}, nil, errors.New("refused")))
	expected := `{"name":"a","region":"east","state":"unreachable",` +
		`"member_id":null,"term":null,"applied_index":null,"database_bytes":null,"detail":"refused"}`
	if err != nil || string(actual) != expected {
		t.Errorf("the row is %s with error %v, expected %s", actual, err, expected)
	}
}

func TestQuorumStatusListsUnconfiguredMembers(t *testing.T) {
	leader := &wire.MemberState{Raft: &wire.RaftState{Members: []*wire.RaftMember{{Id: 1, Name: "a"}, {Id: 2, Name: "b"}}}}
	rows := listUnconfiguredMembers(&config.Cluster{Controllers: []config.Controller{{Name: "a"}}}, leader)
	if len(rows) != 1 || rows[0].Name != "b" {
		t.Errorf("the rows are %+v, expected only b", rows)
	}
}

func TestQuorumStatusFindsOmittedLeader(t *testing.T) {
	cluster := &config.Cluster{Controllers: []config.Controller{{Name: "a"}, {Name: "b"}}}
	members := []*wire.RaftMember{{Id: 1, Name: "a"}, {Id: 2, Name: "b"}, {Id: 3, Name: "c"}}
	for leaderID, expected := range map[uint64]string{0: "", 2: "", 3: "c"} {
		follower := &wire.MemberState{Name: "a", Raft: &wire.RaftState{MemberId: 1, LeaderId: leaderID, Members: members}}
		if _, actual := findOmittedLeader(cluster, []*wire.MemberState{{Name: "b"}, follower}); actual != expected {
			t.Errorf("leaderID=%d: the omitted leader is %q, expected %q", leaderID, actual, expected)
		}
	}
}
