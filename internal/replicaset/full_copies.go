package replicaset

// CountFullCopies returns how many replicas that isUsable accepts hold every block of the group and
// need no comparison. The owner's copy is not in s.
func (s Set) CountFullCopies(isUsable func(*Replica) bool) (copyCount uint32) {
	for index := range s.Replicas {
		r := &s.Replicas[index]
		if r.Content == Full && r.Progress.IsComplete && r.Integrity != Unverified && isUsable(r) {
			copyCount++
		}
	}
	return copyCount
}
