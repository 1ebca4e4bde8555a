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
