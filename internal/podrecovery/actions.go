package podrecovery

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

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

// executeAction is safe to repeat.
func (c *Controller) executeAction(ctx context.Context, next action) error {
	isFencing := next.kind == actionForceDelete || next.kind == actionRelease
	if isFencing {
		if err := c.executeFences(ctx, next); err != nil {
			return err
		}
	}
	err := c.changeObject(ctx, next)
	if apierrors.IsNotFound(err) {
		return nil
	}
	if err != nil || next.message == "" || isFencing {
		return err
	}
	eventType := corev1.EventTypeWarning
	if next.kind == actionEvict {
		eventType = corev1.EventTypeNormal
	}
	c.recorder.Event(next.getEventSubject(), eventType, eventReasons[next.kind], next.message)
	return nil
}

// getEventSubject returns the pod, the claim, or a PersistentVolume that has no claim.
func (a action) getEventSubject() *corev1.ObjectReference {
	switch {
	case a.pod != nil:
		return &corev1.ObjectReference{APIVersion: "v1", Kind: "Pod", Namespace: a.pod.Namespace, Name: a.pod.Name, UID: a.pod.UID}
	case a.persistentVolume.Spec.ClaimRef != nil:
		return a.persistentVolume.Spec.ClaimRef
	}
	return &corev1.ObjectReference{
		APIVersion: "v1", Kind: "PersistentVolume", Name: a.persistentVolume.Name, UID: a.persistentVolume.UID,
	}
}

// createWarningEvent returns an Event without a name, for a caller that the recorder must not drop.
func createWarningEvent(subject *corev1.ObjectReference, reason, message string) *corev1.Event {
	now := metav1.Now()
	return &corev1.Event{
		ObjectMeta:     metav1.ObjectMeta{Namespace: cmp.Or(subject.Namespace, metav1.NamespaceDefault)},
		InvolvedObject: *subject, Source: corev1.EventSource{Component: componentName},
		Type: corev1.EventTypeWarning, Reason: reason, Message: message,
		FirstTimestamp: now, LastTimestamp: now, Count: 1,
	}
}

func (c *Controller) changeObject(ctx context.Context, next action) error {
	switch next.kind {
	case actionPlace:
		return c.placePod(ctx, next.pod, next.placement)
	case actionEvict:
		return c.api.PolicyV1().Evictions(next.pod.Namespace).Evict(ctx, &policyv1.Eviction{
			ObjectMeta:    metav1.ObjectMeta{Namespace: next.pod.Namespace, Name: next.pod.Name},
			DeleteOptions: &metav1.DeleteOptions{Preconditions: createPreconditions(next.pod)},
		})
	case actionDelete:
		if next.refusal != nil {
			c.refusals.addRefusal(*next.refusal, time.Now())
		}
		return c.deletePod(ctx, next.pod, gracePeriodSeconds)
	case actionForceDelete:
		return c.deletePod(ctx, next.pod, 0)
	case actionRecordHost:
		annotations := object{hostAnnotation: next.host}
		if next.device != nil {
			encoded, err := json.Marshal(next.device)
			if err != nil {
				return err
			}
			annotations[deviceAnnotation] = string(encoded)
		}
		return c.annotateVolume(ctx, next.persistentVolume, annotations)
	case actionRecordRegion:
		return c.annotateVolume(ctx, next.persistentVolume, object{unschedulableAnnotation: next.placement.Region})
	case actionWarn, actionRelease:
	}
	return nil
}

// createPreconditions protects a pod that has changed since the informer saw it, as by succeeding, and
// the replacement of a StatefulSet's pod, which has the same name.
func createPreconditions(pod *corev1.Pod) *metav1.Preconditions {
	return &metav1.Preconditions{UID: &pod.UID, ResourceVersion: &pod.ResourceVersion}
}

func (c *Controller) deletePod(ctx context.Context, pod *corev1.Pod, gracePeriodSeconds int64) error {
	return c.api.CoreV1().Pods(pod.Namespace).Delete(ctx, pod.Name, metav1.DeleteOptions{
		GracePeriodSeconds: &gracePeriodSeconds, Preconditions: createPreconditions(pod),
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

func (c *Controller) annotateVolume(ctx context.Context, target *corev1.PersistentVolume, annotations object) error {
	patch, err := json.Marshal(object{"metadata": object{"uid": target.UID, "annotations": annotations}})
	if err != nil {
		return err
	}
	_, err = c.api.CoreV1().PersistentVolumes().Patch(ctx, target.Name, types.MergePatchType, patch, metav1.PatchOptions{})
	return err
}
