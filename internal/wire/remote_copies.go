package wire

import "slices"

// MaxRemoteCopies is the number of full copies in other regions: the standby's and the witness's.
const MaxRemoteCopies = 2

// CountRemoteCopies returns RemoteCopies, with its default.
func (r *GroupRecord) CountRemoteCopies() uint32 { return max(r.GetRemoteCopies(), 1) }

// NeedsWitnessCopy reports whether the witness is to hold a full copy.
func (r *GroupRecord) NeedsWitnessCopy() bool { return r.GetRemoteCopies() > 1 }

// HasSynchronousVolume reports whether a volume of the group is in synchronous mode.
func (r *GroupRecord) HasSynchronousVolume() bool {
	return slices.ContainsFunc(r.GetVolumes(), (*VolumeRecord).GetIsSynchronous)
}

// FindFullWitness returns the counted witness if it is to hold a full copy, and otherwise nil.
func (r *GroupRecord) FindFullWitness() *Follower {
	if witness := r.FindCountedFollower(Role_ROLE_WITNESS); witness.GetIsFullWitness() {
		return witness
	}
	return nil
}

// GetLoadRole returns the role whose space and traffic the follower needs, which for a full witness
// is the standby's. It accepts a nil follower.
func (f *Follower) GetLoadRole() Role {
	if f.GetIsFullWitness() {
		return Role_ROLE_STANDBY
	}
	return f.GetBaseRole()
}
