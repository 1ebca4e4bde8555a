package wire

// FindCompleteStandby returns the counted standby if it has reported a whole copy, or nil.
func (r *GroupRecord) FindCompleteStandby() *Follower {
	if r.GetIsStandbyUnproven() {
		return nil
	}
	return r.FindCountedFollower(Role_ROLE_STANDBY)
}
