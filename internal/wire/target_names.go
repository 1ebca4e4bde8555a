package wire

// ListTargetNames returns the names that select the group. r may be nil.
func (r *GroupRecord) ListTargetNames() (names []string) {
	for _, volume := range r.GetVolumes() {
		names = append(names, volume.Name)
	}
	if r.GetName() != "" {
		names = append(names, r.Name)
	}
	return names
}
