package history

import (
	"errors"
	"fmt"
	"io"
	"strings"
)

// Promise identifies one property that the checker tests.
type Promise int

// The promises, in the order of Result.Promises.
const (
	PromiseSingleOwner Promise = iota
	PromiseFencing
	PromiseRefusedWrites
	PromiseWriteOrder
	PromiseExactPrefix
	PromiseLossWindow
	PromiseLossReport
	PromiseNoSilentLoss
	PromiseSynchronousDurability
	PromiseNoStaleRead
	PromiseDataIntegrity
	PromiseOutdatedExport
	PromiseResynchronization
	PromiseGroupConsistency
	PromiseResize
	PromiseSnapshot
	promiseCount
)

var promiseTexts = [promiseCount]struct{ name, description string }{
	PromiseSingleOwner:           {"single_owner", "one region acknowledges writes in each epoch"},
	PromiseFencing:               {"fencing", "an old epoch acknowledges no write sent after a new one was seen"},
	PromiseRefusedWrites:         {"refused_writes", "a refused write is never readable"},
	PromiseWriteOrder:            {"write_order", "sequences are unique and agree with real time"},
	PromiseExactPrefix:           {"exact_prefix", "a failover keeps exactly the writes up to the reported sequence"},
	PromiseLossWindow:            {"loss_window", "a write acknowledged 5 s before the failure survives"},
	PromiseLossReport:            {"loss_report", "a report lists every lost write and no surviving one"},
	PromiseNoSilentLoss:          {"no_silent_loss", "no write is lost without a generation change"},
	PromiseSynchronousDurability: {"synchronous_durability", "synchronous flushes and FUA writes survive"},
	PromiseNoStaleRead:           {"no_stale_read", "a read reflects every write that completed before it"},
	PromiseDataIntegrity:         {"data_integrity", "a read returns only data that was written at that offset"},
	PromiseOutdatedExport:        {"outdated_export", "an outdated export name is refused"},
	PromiseResynchronization:     {"resynchronization", "a region takes no volume until it is active"},
	PromiseGroupConsistency:      {"group_consistency", "the volumes of a group fail over at one sequence"},
	PromiseResize:                {"resize", "a new connection has the size that the API reported as served"},
	PromiseSnapshot:              {"snapshot", "a snapshot reads as the state at its sequence"},
}

// maxExampleCount bounds the violations that are described for each promise.
const maxExampleCount = 10

// PromiseResult is the outcome for one promise. A CaseCount of 0 means that the history did not test it.
type PromiseResult struct {
	Name           string `json:"name"`
	Description    string `json:"description"`
	CaseCount      uint64 `json:"case_count"`
	ViolationCount uint64 `json:"violation_count"`
	// UndecidedCount counts the cases whose outcome depends on an unknown failure time.
	UndecidedCount uint64 `json:"undecided_count"`
	// Examples describes the first few violations.
	Examples []string `json:"examples"`
}

// Result is the outcome for a set of histories.
type Result struct {
	VolumeCount    int    `json:"volume_count"`
	OperationCount uint64 `json:"operation_count"`
	// FailoverCount counts reports, one for each volume and failover.
	FailoverCount uint64 `json:"failover_count"`
	// LostWriteCount counts the acknowledged writes beyond a reported last surviving sequence.
	LostWriteCount uint64 `json:"lost_write_count"`
	// MaxLossSeconds is the longest time from the acknowledgement of a lost write to the failure.
	// Without a failure time it is a lower bound, and differs from MaxLossUpperBoundSeconds.
	MaxLossSeconds           float64                     `json:"max_loss_seconds"`
	MaxLossUpperBoundSeconds float64                     `json:"max_loss_upper_bound_seconds"`
	Promises                 [promiseCount]PromiseResult `json:"promises"`
}

// ErrViolation is wrapped by the error of Result.GetError.
var ErrViolation = errors.New("the history violates a promise")

// GetError returns nil if every promise holds, and otherwise an error with an example for each violated one.
func (r *Result) GetError() error {
	var summaries []string
	for _, promise := range r.Promises {
		if promise.ViolationCount > 0 {
			summaries = append(summaries, fmt.Sprintf("%s (violations=%d): %s", promise.Name, promise.ViolationCount, promise.Examples[0]))
		}
	}
	if len(summaries) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrViolation, strings.Join(summaries, "; "))
}

// WriteText prints each promise with its counts and example violations.
func (r *Result) WriteText(output io.Writer) error {
	text := fmt.Appendf(nil, "volumes=%d operations=%d failovers=%d lost_writes=%d max_loss_seconds=%.3f",
		r.VolumeCount, r.OperationCount, r.FailoverCount, r.LostWriteCount, r.MaxLossSeconds)
	if r.MaxLossUpperBoundSeconds > r.MaxLossSeconds {
		text = fmt.Appendf(text, "..%.3f (a failure time is unknown; pass --fault-time)", r.MaxLossUpperBoundSeconds)
	}
	text = append(text, '\n')
	const rowFormat = "%-9s %-23s %10v %10v  %s\n"
	text = fmt.Appendf(text, rowFormat, "RESULT", "PROMISE", "CASES", "VIOLATIONS", "DESCRIPTION")
	for _, promise := range r.Promises {
		outcome := "ok"
		switch {
		case promise.ViolationCount > 0:
			outcome = "VIOLATED"
		case promise.UndecidedCount > 0:
			outcome = "undecided"
		case promise.CaseCount == 0:
			outcome = "untested"
		}
		text = fmt.Appendf(text, rowFormat, outcome, promise.Name, promise.CaseCount, promise.ViolationCount, promise.Description)
		for _, example := range promise.Examples {
			text = fmt.Appendf(text, "    %s\n", example)
		}
	}
	_, err := output.Write(text)
	return err
}

func newResult() *Result {
	result := &Result{}
	for promise, texts := range promiseTexts {
		result.Promises[promise] = PromiseResult{Name: texts.name, Description: texts.description, Examples: []string{}}
	}
	return result
}

func (r *Result) countCase(promise Promise) {
	r.Promises[promise].CaseCount++
}

func (r *Result) addViolation(promise Promise, volume *volumeRecord, format string, arguments ...any) {
	entry := &r.Promises[promise]
	entry.ViolationCount++
	if len(entry.Examples) < maxExampleCount {
		entry.Examples = append(entry.Examples, "volume="+volume.Name+": "+fmt.Sprintf(format, arguments...))
	}
}

func (r *Result) mergeResult(other *Result) {
	r.VolumeCount += other.VolumeCount
	r.OperationCount += other.OperationCount
	r.FailoverCount += other.FailoverCount
	r.LostWriteCount += other.LostWriteCount
	r.MaxLossSeconds = max(r.MaxLossSeconds, other.MaxLossSeconds)
	r.MaxLossUpperBoundSeconds = max(r.MaxLossUpperBoundSeconds, other.MaxLossUpperBoundSeconds)
	for promise, addition := range other.Promises {
		entry := &r.Promises[promise]
		entry.CaseCount += addition.CaseCount
		entry.ViolationCount += addition.ViolationCount
		entry.UndecidedCount += addition.UndecidedCount
		entry.Examples = append(entry.Examples, addition.Examples[:min(len(addition.Examples), maxExampleCount-len(entry.Examples))]...)
	}
}
