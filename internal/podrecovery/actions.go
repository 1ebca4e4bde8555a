package podrecovery

import (
	"context"
	"encoding/json"
	"fmt"

	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// gracePeriodSeconds is short, because a program cannot save anything to a failed mount.
const gracePeriodSeconds = 5

// eventReasons has the Reason of each action's Event.
var eventReasons = map[actionKind]string{
	actionPlace: "VolumePlacement", actionEvict: "VolumeMoved", actionDelete: "VolumeUnavailable",
	actionForceDelete: "NodeFenced", actionWarn: "VolumeUnavailable", actionRelease: "NodeFenced",
	actionRecordRegion: "VolumePlacement",
}

// executeAction is safe to repeat. Each change of a pod is conditional on its UID, because the
// replacement of a StatefulSet's pod has the same name.
func (c *Controller) executeAction(ctx context.Context, next action) error {
	for _, name := range next.fencedNames {
		if _, err := c.cluster.ReleaseHost(ctx, name, next.host); err != nil {
			return fmt.Errorf("fence host %s from volume %s: %w", next.host, name, err)
		}
	}
	err := c.changeObject(ctx, next)
	if apierrors.IsNotFound(err) {
		return nil
	}
	if err != nil || next.message == "" {
		return err
	}
	eventType := corev1.EventTypeWarning
	if next.kind == actionEvict {
		eventType = corev1.EventTypeNormal
	}
	if next.pod != nil {
		c.recorder.Event(next.pod, eventType, eventReasons[next.kind], next.message)
	} else if claim := next.persistentVolume.Spec.ClaimRef; claim != nil {
		c.recorder.Event(claim, eventType, eventReasons[next.kind], next.message)
	}
	return nil
}

func (c *Controller) changeObject(ctx context.Context, next action) error {
	switch next.kind {
	case actionPlace:
		return c.placePod(ctx, next.pod, next.placement)
	case actionEvict:
		return c.api.PolicyV1().Evictions(next.pod.Namespace).Evict(ctx, &policyv1.Eviction{
			ObjectMeta:    metav1.ObjectMeta{Namespace: next.pod.Namespace, Name: next.pod.Name},
			DeleteOptions: metav1.NewPreconditionDeleteOptions(string(next.pod.UID)),
		})
	case actionDelete:
		return c.deletePod(ctx, next.pod, gracePeriodSeconds)
	case actionForceDelete:
		return c.deletePod(ctx, next.pod, 0)
	case actionRecordHost:
		return c.annotateVolume(ctx, next.persistentVolume, hostAnnotation, next.host)
	case actionRecordRegion:
		return c.annotateVolume(ctx, next.persistentVolume, unschedulableAnnotation, next.placement.Region)
	case actionWarn, actionRelease:
	}
	return nil
}

func (c *Controller) deletePod(ctx context.Context, pod *corev1.Pod, gracePeriodSeconds int64) error {
	return c.api.CoreV1().Pods(pod.Namespace).Delete(ctx, pod.Name, metav1.DeleteOptions{
		GracePeriodSeconds: &gracePeriodSeconds, Preconditions: metav1.NewUIDPreconditions(string(pod.UID)),
	})
}

// object is a JSON object of a patch.
type object = map[string]any

func (c *Controller) placePod(ctx context.Context, pod *corev1.Pod, next placement) error {
	annotation, err := json.Marshal(next)
	if err != nil {
		return err
	}
	// The version keeps a pass with an outdated pod from recording a later generation.
	metadata := object{"uid": pod.UID, "resourceVersion": pod.ResourceVersion}
	if next.Generations != nil { // Otherwise the pod has only the claims of other drivers.
		metadata["annotations"] = object{placementName: string(annotation)}
	}
	specification := object{}
	if isGated(pod) {
		specification["schedulingGates"] = []object{{"name": placementName, "$patch": "delete"}}
		if next.HasSelector {
			specification["nodeSelector"] = object{corev1.LabelTopologyRegion: next.Region}
		}
	}
	patch, err := json.Marshal(object{"metadata": metadata, "spec": specification})
	if err != nil {
		return err
	}
	_, err = c.api.CoreV1().Pods(pod.Namespace).Patch(
		ctx, pod.Name, types.StrategicMergePatchType, patch, metav1.PatchOptions{})
	return err
}

func (c *Controller) annotateVolume(ctx context.Context, target *corev1.PersistentVolume, key, value string) error {
	patch, err := json.Marshal(object{"metadata": object{"uid": target.UID, "annotations": object{key: value}}})
	if err != nil {
		return err
	}
	_, err = c.api.CoreV1().PersistentVolumes().Patch(ctx, target.Name, types.MergePatchType, patch, metav1.PatchOptions{})
	return err
}
