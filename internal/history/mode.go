package history

import "sort"

// isSynchronousDuring reports whether the volume was synchronous at every observation from the last
// one before operation through the first one after it. The mode changes somewhere between two observations.
func (v *volumeRecord) isSynchronousDuring(operation *operationRecord) bool {
	earlierCount := sort.Search(len(v.ownerships), func(index int) bool { return v.ownerships[index].ReplyTime > operation.sendTime })
	if earlierCount == 0 && !v.IsSynchronous {
		return false
	}
	for _, ownership := range v.ownerships[max(earlierCount-1, 0):] {
		if ownership.IsModeChanged == v.IsSynchronous {
			return false
		}
		if ownership.RequestTime >= operation.completeTime {
			break
		}
	}
	return true
}
