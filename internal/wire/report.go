package wire

import (
	"cmp"
	"slices"
)

// MaxClockRateRatio bounds the ratio of the rates of two clocks that are each within 10% of true.
const MaxClockRateRatio = 1.25

// FindArchiveHolder returns the store that keeps the report's lost writes.
func (r *FailoverReport) FindArchiveHolder() *Member { return cmp.Or(r.ArchiveHolder, r.OldOwner) }

// ListArchiveHolders returns the archive holder, and then the store with the second copy, if there is one.
func (r *FailoverReport) ListArchiveHolders() []*Member {
	if r.ArchiveBackup == nil {
		return []*Member{r.FindArchiveHolder()}
	}
	return []*Member{r.FindArchiveHolder(), r.ArchiveBackup}
}

// ListArchiveSources adds the absent holders to ListArchiveHolders.
func (r *FailoverReport) ListArchiveSources() []*Member {
	return append(r.ListArchiveHolders(), r.AbsentHolders...)
}

// ListRetainingMirrors returns the stores that keep their lost writes in case the old owner's are lost, in order of use.
func (r *FailoverReport) ListRetainingMirrors() []*Member {
	if !r.GetRetainsMirrorArchive() {
		return nil
	}
	return r.ListMirrors()
}

// ListAbsentMirrors returns those of OldMirror and FallbackMirrors that are absent holders.
func (r *FailoverReport) ListAbsentMirrors() []*Member {
	if len(r.GetAbsentHolders()) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.ListMirrors()), func(mirror *Member) bool { return !r.HasAbsentHolder(mirror.Node) })
}

// ListMirrors returns OldMirror, if there is one, and then FallbackMirrors.
func (r *FailoverReport) ListMirrors() []*Member {
	if r.OldMirror == nil {
		return r.FallbackMirrors
	}
	return append([]*Member{r.OldMirror}, r.FallbackMirrors...)
}

// HasAbsentHolder reports whether AbsentHolders names node.
func (r *FailoverReport) HasAbsentHolder(node string) bool {
	return slices.ContainsFunc(r.AbsentHolders, func(source *Member) bool { return source.Node == node })
}

// AwaitsOldMirror reports whether the list is that of a restarted owner, and the old mirror has not
// been asked since. That mirror may have the only evidence that the owner's disk was restored.
func (r *FailoverReport) AwaitsOldMirror() bool {
	if r.OwnerCut == nil || r.OwnerCut.StartPosition == nil || r.OldMirror == nil {
		return false
	}
	if r.LostWriteCount == 0 {
		return r.RetainsMirrorArchive
	}
	return r.HasAbsentHolder(r.OldMirror.Node) && !r.AbsentMirrorHasCopy
}

// IsItemizable reports whether the report still waits for its old owner to list the lost writes.
func (r *FailoverReport) IsItemizable() bool { return !r.IsComplete && r.ItemizationNote == "" }
