package wire

import "slices"

// FindCompleteStandby returns the counted standby if it has reported a whole copy, and has been
// compared since its region last failed. Otherwise it returns nil.
func (r *GroupRecord) FindCompleteStandby() *Follower {
	standby := r.FindCountedFollower(Role_ROLE_STANDBY)
	if r.GetIsStandbyUnproven() || slices.Contains(r.GetUnverifiedNodes(), standby.GetMember().GetNode()) {
		return nil
	}
	return standby
}

// FindRemoteCopy returns FindCompleteStandby, or else the full witness unless that awaits a comparison.
// Only the owner knows whether the witness's copy is complete.
func (r *GroupRecord) FindRemoteCopy() *Follower {
	if standby := r.FindCompleteStandby(); standby != nil {
		return standby
	}
	if witness := r.FindFullWitness(); witness != nil && !slices.Contains(r.UnverifiedNodes, witness.Member.Node) {
		return witness
	}
	return nil
}
