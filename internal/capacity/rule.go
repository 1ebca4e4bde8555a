package capacity

// Verdict is the answer to a Request.
type Verdict int

// The verdicts, from the best to the worst.
const (
	// Admit means that the growth fits once the node has evicted what it may evict for the class.
	Admit Verdict = iota
	// Delay means that the growth fits only after a commit of the controller: the eviction of
	// witnesses' copies, or the completion of remote copies that make second copies evictable.
	Delay
	// Refuse means that no eviction provides the space.
	Refuse
)

// Request asks for the space of one transfer, or of one replica that the controller plans.
type Request struct {
	Class Class
	// GrowthBytes is what the result adds to the live bytes. It can be negative.
	GrowthBytes int64
	// Limit, unless it is 0, replaces the limit of Class. It also applies without growth.
	Limit Percent
	// MayEvictSecondCopies lets ClassRemoteCopy count on the space of KindSecondCopy.
	MayEvictSecondCopies bool
}

// Decision is the result of DecideRequest.
type Decision struct {
	Verdict Verdict
	// SpareBytes is by how much the result stays below its limit. It is negative if it exceeds that.
	SpareBytes int64
}

// DecideRequest is the rule for the space of every transfer, on the nodes and in the controller.
// A node passes what it has measured, and the controller what it expects once its plans are complete.
func DecideRequest(usage Usage, request Request) Decision {
	decision := Decision{Verdict: Refuse, SpareBytes: usage.getSpareBytes(request)}
	if decision.SpareBytes >= 0 || request.GrowthBytes <= 0 && request.Limit == 0 {
		decision.Verdict = Admit
		return decision
	}
	request.MayEvictSecondCopies = true
	laterSpareBytes := usage.getSpareBytes(request) + int64(usage.EvictableBytes[KindWitnessCopy])
	if request.Class > ClassFurtherCopy && laterSpareBytes >= 0 {
		decision.Verdict = Delay
	}
	return decision
}

func (u Usage) getSpareBytes(request Request) int64 {
	retainedBytes := u.LiveBytes - min(u.LiveBytes, u.sumYieldingBytes(request))
	takenBytes := retainedBytes + u.UnappliedBytes + u.sumReservedBytes(request.Class)
	resultBytes := int64(takenBytes) + request.GrowthBytes
	spareBytes := int64(u.getRequestLimitBytes(request)) - resultBytes
	if request.Class > ClassFurtherCopy {
		spareBytes += int64(min(u.FreeingBytes, retainedBytes))
	}
	if u.EvictableBytes[KindSecondCopy] > 0 && request.mustKeepSecondCopies() {
		// The result stays one evictionMargin below their eviction, which no transient byte causes.
		settledBytes := resultBytes - int64(u.TransientBytes)
		spareBytes = min(spareBytes, int64(CopyLimit.GetBytes(u.UsableBytes))-settledBytes)
	}
	return spareBytes
}

func (r Request) mustKeepSecondCopies() bool {
	return r.Class < ClassWitness && (r.Class != ClassRemoteCopy || !r.MayEvictSecondCopies)
}

// sumYieldingBytes returns the live bytes that the node would free for request.
func (u Usage) sumYieldingBytes(request Request) (sum uint64) {
	for kind, sizeBytes := range u.EvictableBytes {
		isYielding := request.Class >= kindRules[kind].minClass
		if Kind(kind) == KindSecondCopy {
			isYielding = !request.mustKeepSecondCopies()
		}
		if isYielding {
			sum += sizeBytes
		}
	}
	return sum
}

// sumReservedBytes returns what the reservations of minClass and the higher classes have yet to fill.
func (u Usage) sumReservedBytes(minClass Class) (sum uint64) {
	for _, reservedBytes := range u.ReservedBytes[minClass:] {
		sum += reservedBytes
	}
	return sum
}

// getRequestLimitBytes returns the live bytes that the result of request may reach.
func (u Usage) getRequestLimitBytes(request Request) uint64 {
	if request.Limit != 0 {
		return request.Limit.GetBytes(u.UsableBytes)
	}
	switch request.Class {
	case ClassFurtherCopy, ClassSecondCopy:
		return EvictionLimit.GetBytes(u.UsableBytes)
	case ClassRemoteCopy:
		return RefusalLimit.GetBytes(u.UsableBytes)
	case ClassOwner:
		return OwnerLimit.GetBytes(u.UsableBytes)
	}
	u.EvictableBytes[KindRebuiltCopy] = 0 // sumYieldingBytes has counted them.
	return u.GetLimitBytes(request.Class)
}
