package health

import (
	"slices"
	"time"
)

const baselineSampleCount = 15

// Baseline holds a node's last samples, with which the other nodes of its region are compared.
type Baseline struct {
	samples   []*Sample
	reference *Sample
}

// AddSample takes the node's next sample.
func (b *Baseline) AddSample(sample *Sample) {
	if len(b.samples) == baselineSampleCount {
		b.samples = slices.Delete(b.samples, 0, 1)
	}
	b.samples = append(b.samples, sample)
	reference := *sample
	usual := getMedian(b.samples, func(s *Sample) time.Duration { return s.ProbeTime })
	reference.ProbeTime = max(sample.ProbeTime, usual)
	b.reference = &reference
}

// GetReference returns the last sample, or nil, with at least the node's usual probe time. A few
// probes that are fast by chance would otherwise make an equal disk an outlier.
func (b *Baseline) GetReference() *Sample { return b.reference }
