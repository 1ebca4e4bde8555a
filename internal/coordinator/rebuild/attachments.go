package rebuild

import (
	"fmt"
	"slices"
)

// fenceUncertainAttachments fences each attachment whose takeover only an unreachable node or the
// owner's lost disk might know. The volume stays reserved for its host. It requires the records' new versions.
func (p *Plan) fenceUncertainAttachments(dumps []Dump) {
	hasAnswered, servedEpochs := map[string]bool{}, map[uint64]uint64{}
	storeIDs := map[string]uint64{}
	for _, dump := range dumps {
		hasAnswered[dump.Node.NodeName], storeIDs[dump.Node.NodeName] = true, dump.Node.StoreId
		for _, status := range dump.Status.Groups {
			if status.IsServing {
				servedEpochs[status.Id] = max(servedEpochs[status.Id], status.Epoch)
			}
		}
	}
	isSilent := func(name string) bool { return !hasAnswered[name] }
	fencedCount := 0
	for _, g := range p.groups {
		record := g.record
		hasOwnerStore := storeIDs[record.Owner.Node] == record.Owner.StoreId
		if servedEpochs[record.Id] == record.Epoch || hasOwnerStore && !slices.ContainsFunc(record.ListNodes(), isSilent) {
			continue
		}
		for _, volume := range record.Volumes {
			for _, attachment := range volume.Attachments {
				attachment.Id, volume.AttachmentVersion = 0, record.Version
				fencedCount++
			}
		}
	}
	if fencedCount > 0 {
		p.Warnings = append(p.Warnings, fmt.Sprintf("%d attachments were fenced, since a node that did not answer "+
			"or has lost its disk may have known of a takeover; their hosts can attach again", fencedCount))
	}
}
