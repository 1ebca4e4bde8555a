package podrecovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// failoverInterval is the time between listings of the reports, while a report may still change.
const failoverInterval = 10 * time.Second

// reportedFailovers is the value of failoversAnnotation: whether each report was final, by its new epoch.
type reportedFailovers map[uint64]bool

func decodeReportedFailovers(persistentVolume *corev1.PersistentVolume) (reported reportedFailovers) {
	if json.Unmarshal([]byte(persistentVolume.Annotations[failoversAnnotation]), &reported) != nil {
		return nil
	}
	return reported
}

// listUnreportedVolumes returns, by volume name, those with a loss whose final report has had no Event.
func (s *state) listUnreportedVolumes() map[string]*corev1.PersistentVolume {
	unreported := map[string]*corev1.PersistentVolume{}
	for _, persistentVolume := range s.persistentVolumes {
		handle, _ := getHandle(persistentVolume)
		isUnreported := func(fork *epochvolv1.Fork) bool {
			return !fork.IsLossless && !decodeReportedFailovers(persistentVolume)[fork.Epoch]
		}
		if persistentVolume.Spec.ClaimRef != nil && slices.ContainsFunc(s.volumes[handle].GetForks(), isUnreported) {
			unreported[handle.Name] = persistentVolume
		}
	}
	return unreported
}

// reportFailovers records an Event for each new report, and another once that is final.
func (c *Controller) reportFailovers(ctx context.Context, s *state) error {
	unreported := s.listUnreportedVolumes()
	if len(unreported) == 0 {
		return nil
	}
	listing, err := c.cluster.ListFailovers(ctx, &epochvolv1.ListFailoversRequest{})
	reportsByVolume := map[string][]*epochvolv1.Failover{}
	for _, report := range listing.GetFailovers() {
		if report.IsLossPossible && unreported[report.Volume] != nil {
			reportsByVolume[report.Volume] = append(reportsByVolume[report.Volume], report)
		}
	}
	for name, reports := range reportsByVolume {
		if ctx.Err() == nil {
			err = errors.Join(err, c.reportVolumeFailovers(ctx, unreported[name], reports))
		}
	}
	return err
}

// reportVolumeFailovers does not use the recorder, which drops Events, and annotates only afterwards.
func (c *Controller) reportVolumeFailovers(
	ctx context.Context, persistentVolume *corev1.PersistentVolume, reports []*epochvolv1.Failover,
) error {
	previous, next, claim := decodeReportedFailovers(persistentVolume), reportedFailovers{}, persistentVolume.Spec.ClaimRef
	hasChanged := false
	for _, report := range reports {
		isFinal := report.State == "complete" || report.ItemizationNote != ""
		next[report.NewEpoch] = isFinal
		if wasFinal, wasReported := previous[report.NewEpoch]; wasReported && wasFinal == isFinal {
			continue
		}
		hasChanged = true
		event := createWarningEvent(claim, "VolumeFailover", describeFailover(report))
		event.GenerateName = persistentVolume.Name + "-"
		if _, err := c.api.CoreV1().Events(claim.Namespace).Create(ctx, event, metav1.CreateOptions{}); err != nil {
			return err
		}
	}
	annotation, err := json.Marshal(next)
	if err != nil || !hasChanged {
		return err
	}
	return c.annotateVolume(ctx, persistentVolume, object{failoversAnnotation: string(annotation)})
}

func describeFailover(report *epochvolv1.Failover) string {
	loss := "The number of lost writes is unknown."
	switch {
	case report.LostWriteCount != nil:
		loss = fmt.Sprintf("Lost writes: %d, with %d bytes.", *report.LostWriteCount, report.GetLostBytes())
	case report.MinLostWriteCount != nil:
		loss = fmt.Sprintf("Lost writes: at least %d.", *report.MinLostWriteCount)
	}
	if report.AreFlushedWritesPreserved {
		loss += " No flushed write is lost."
	}
	if report.SurvivedBeforeTime != nil {
		loss += fmt.Sprintf(" Every write before %s survived.", report.SurvivedBeforeTime.AsTime().Format(time.RFC3339))
	}
	return fmt.Sprintf("The volume failed over from %s to %s (%s). %s `epochvol failover show %s` has the report, "+
		"which is %s.", report.OldRegion, report.NewRegion, report.Reason, loss, report.Volume, report.State)
}
