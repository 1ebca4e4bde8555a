package health

import "time"

const (
	// A node is slow once it has been an outlier for detectionTime. A normal sample cancels
	// normalSampleWeight times its duration.
	detectionTime      = 5 * time.Second
	normalSampleWeight = 1
	// A disk without load delays no client, so its outliers count for 1/idleEvidenceDivisor of their duration.
	idleEvidenceDivisor = 4
	// maxSampleDuration keeps one long pause from counting as a lasting fault.
	maxSampleDuration = detectionTime / 2

	// A slow node is healthy again after minRecoveryTime of normal samples. An outlier cancels
	// outlierSampleWeight times its duration. Each relapse within backoffResetTime doubles the time,
	// up to maxRecoveryBackoffCount times.
	minRecoveryTime         = 5 * time.Second
	outlierSampleWeight     = 4
	maxRecoveryBackoffCount = 7
	backoffResetTime        = 30 * time.Minute

	// At most one in nodesPerSlowNode of a region's nodes is slow, and at least one may be.
	nodesPerSlowNode = 5
)

// CanAddSlowNode reports whether a region of nodeCount nodes, slowCount of them without their groups,
// may take the load of another. More outliers than that indicate an overload, which moves would make worse.
func CanAddSlowNode(slowCount, nodeCount int) bool {
	return slowCount < max(1, nodeCount/nodesPerSlowNode)
}

// Tracker holds the recent history of one node. Its zero value is a healthy node.
type Tracker struct {
	verdict Cause
	// evidence is for how long the samples have contradicted verdict.
	evidence     time.Duration
	backoffCount int
	// relapseTime is how much longer a new verdict counts as a relapse.
	relapseTime time.Duration
	// firstOutlier began the present series of outliers of a healthy node, or is nil.
	firstOutlier *Sample
}

// GetFirstOutlier returns the sample with which the node became an outlier. It requires that
// AddSample has just returned a cause for a healthy node.
func (t *Tracker) GetFirstOutlier() *Sample { return t.firstOutlier }

// SetVerdict tells the tracker the verdict that is in force.
func (t *Tracker) SetVerdict(verdict Cause) {
	switch {
	case verdict == t.verdict:
		return
	case verdict == Healthy:
		t.relapseTime = backoffResetTime
	case t.relapseTime > 0:
		t.backoffCount = min(t.backoffCount+1, maxRecoveryBackoffCount)
	default:
		t.backoffCount = 0
	}
	t.verdict, t.evidence, t.firstOutlier = verdict, 0, nil
}

// ResetEvidence discards the samples so far, because the node's load is about to change.
func (t *Tracker) ResetEvidence() { t.evidence = 0 }

// AddSample takes the node's next sample, and returns the verdict that should be in force.
func (t *Tracker) AddSample(sample *Sample, peers []*Sample) Cause {
	cause := FindOutlierCause(sample, peers, t.verdict)
	duration := min(sample.Duration, maxSampleDuration)
	t.relapseTime = max(0, t.relapseTime-duration)
	required, penalty := detectionTime, normalSampleWeight*duration
	if t.verdict != Healthy {
		required, penalty = minRecoveryTime<<t.backoffCount, outlierSampleWeight*duration
	}
	if (cause == Healthy) == (t.verdict == Healthy) {
		t.evidence = max(0, t.evidence-penalty)
		if t.evidence == 0 {
			t.firstOutlier = nil
		}
		return t.verdict
	}
	if cause != Healthy && t.firstOutlier == nil {
		t.firstOutlier = sample
	}
	if cause == DiskSlow && sample.isDiskIdle() {
		duration /= idleEvidenceDivisor
	}
	t.evidence = min(t.evidence+duration, required)
	if t.evidence < required {
		return t.verdict
	}
	return cause
}
