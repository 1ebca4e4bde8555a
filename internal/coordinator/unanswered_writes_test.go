package coordinator

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestPromotionOmitsOnlyLargeRecordsThatAreProvenUnconfirmed(t *testing.T) {
	const mirror, standby, witness = 0, 1, 2
	sealOwner := func(unanswered ...uint64) func(*recovery) {
		return func(r *recovery) {
			seal := &wire.SealResult{Ranges: []*wire.SequenceRange{{End: 9}}, LargeRecordSequences: unanswered}
			r.replicas = append(r.replicas, &sealedReplica{member: r.record.Owner, SealResult: seal})
		}
	}
	for name, test := range map[string]struct {
		changeRecovery func(*recovery)
		expectedFork   uint64
	}{
		"unconfirmed":          {func(*recovery) {}, 5},
		"first one at witness": {func(r *recovery) { r.replicas[witness].Ranges[0].End = 6 }, 7},
		"both below the floor": {func(r *recovery) { r.floor = 8 }, 9},
		"witness is unsealed":  {func(r *recovery) { r.replicas = r.replicas[:witness] }, 9},
		"standby is restored":  {func(r *recovery) { r.replicas[standby].isRestored = true }, 9},
		"end is unproven":      {func(r *recovery) { r.replicas[standby].IsEndUnproven = true }, 9},
		"record is rebuilt":    {func(r *recovery) { r.record.MinNextEpoch = 1001 }, 9},
		"standby is candidate": {func(r *recovery) { r.candidate = r.replicas[standby] }, 5},
		"owner has restarted":  {sealOwner(), 9},
		"owner answered first": {sealOwner(8), 7},
		"standby is emptied":   {func(r *recovery) { r.replicas[standby].Ranges[0].End = 0 }, 9},
	} {
		r := &recovery{record: &wire.GroupRecord{Owner: &wire.Member{Node: "owner"}}, floor: 2}
		ends := []uint64{mirror: 9, standby: 4, witness: 0}
		for index, role := range []wire.Role{mirror: wire.Role_ROLE_MIRROR, standby: wire.Role_ROLE_STANDBY, witness: wire.Role_ROLE_WITNESS} {
			member, seal := &wire.Member{Node: role.String()}, &wire.SealResult{Ranges: []*wire.SequenceRange{{End: ends[index]}}}
			r.record.Followers = append(r.record.Followers, &wire.Follower{Member: member, Role: role})
			r.replicas = append(r.replicas, &sealedReplica{member: member, SealResult: seal})
		}
		r.localCopy, r.candidate = r.record.Followers[mirror], r.replicas[mirror]
		r.candidate.LargeRecordSequences = []uint64{6, 8}
		test.changeRecovery(r)
		r.choice = chooseFork(r.record, r.floor, r.replicas)
		r.choice.isLossless = true // A handover is lossless without the seals of all followers.
		if r.omitUnansweredWrites(); r.choice.fork != test.expectedFork {
			t.Errorf("%s: fork=%d, expected %d", name, r.choice.fork, test.expectedFork)
		}
	}
}
