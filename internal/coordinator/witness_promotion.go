package coordinator

import "github.com/epochvol/epochvol/internal/wire"

// A shorter fetch than minSavedFetchBytes, 10 s of the slowest link, does not justify another region than the standby's.
const minSavedFetchBytes = 5e6

// findWitnessWithMostData returns the witness if the candidate of r would fetch far more from it
// than it would fetch from all other remote replicas. Otherwise it returns nil.
func (c *Coordinator) findWitnessWithMostData(r *recovery) *sealedReplica {
	witness := findReplica(r.replicas, r.record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember())
	if r.cause != causeRegionLoss || witness == nil || r.candidate.getCompleteEnd() >= r.choice.fork {
		return nil
	}
	if n := c.findStore(witness.member); n == nil || n.status.GetIsFull() || n.status.GetIsFirstCopyPaused() {
		return nil
	}
	var otherBytes uint64
	for _, replica := range r.replicas {
		if replica != witness && replica.member.Region != r.record.Owner.Region {
			otherBytes += replica.DataBytes
		}
	}
	if witness.DataBytes <= 2*otherBytes+minSavedFetchBytes {
		return nil
	}
	return witness
}
