package wire

// MarkHostFlushes follows the volume's switch to synchronous mode. A host that was fenced just
// before may not know that yet, so the switch waits for the earlier writes even without a holder.
func (v *VolumeRecord) MarkHostFlushes() {
	v.HasUnconfirmedHostFlushes = v.PermitsHostFlushes
	if v.PermitsHostFlushes && v.IsHeld() {
		v.FlushHolderId = v.Attachments[0].Id
	}
}

// IsRevokingHostFlushes reports whether a mark of MarkHostFlushes remains. v may be nil.
func (v *VolumeRecord) IsRevokingHostFlushes() bool {
	return v.GetHasUnconfirmedHostFlushes() || v.GetFlushHolderId() != 0
}
