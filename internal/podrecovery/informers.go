package podrecovery

import (
	"context"
	"errors"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	storagev1 "k8s.io/api/storage/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	coordinationinformers "k8s.io/client-go/informers/coordination/v1"
	coreinformers "k8s.io/client-go/informers/core/v1"
	storageinformers "k8s.io/client-go/informers/storage/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"
)

// informers run in every replica, so that a new leader already knows which Leases are silent.
type informers struct {
	pods, claims, persistentVolumes, classes, nodes cache.SharedIndexInformer
	leases                                          leaseTracker
}

// startInformers returns once every cache is filled. The informers stop when ctx ends.
func startInformers(ctx context.Context, api kubernetes.Interface) (*informers, error) {
	i := &informers{
		pods:              coreinformers.NewPodInformer(api, metav1.NamespaceAll, 0, nil),
		claims:            coreinformers.NewPersistentVolumeClaimInformer(api, metav1.NamespaceAll, 0, nil),
		persistentVolumes: coreinformers.NewPersistentVolumeInformer(api, 0, nil),
		classes:           storageinformers.NewStorageClassInformer(api, 0, nil),
		nodes:             coreinformers.NewNodeInformer(api, 0, nil),
	}
	recordLease := func(value any) {
		if lease := value.(*coordinationv1.Lease); lease.Spec.RenewTime != nil {
			i.leases.recordLease(lease.Name, lease.Spec.RenewTime.Time, time.Now())
		}
	}
	leases := coordinationinformers.NewLeaseInformer(api, corev1.NamespaceNodeLease, 0, nil)
	_, err := leases.AddEventHandler(cache.ResourceEventHandlerFuncs{
		AddFunc: recordLease, UpdateFunc: func(_, value any) { recordLease(value) },
		DeleteFunc: func(value any) {
			if name, err := cache.DeletionHandlingObjectToName(value); err == nil {
				i.leases.removeLease(name.Name)
			}
		},
	})
	var syncChecks []cache.InformerSynced
	for _, informer := range []cache.SharedIndexInformer{i.pods, i.claims, i.persistentVolumes, i.classes, i.nodes, leases} {
		err = errors.Join(err, informer.SetTransform(removeUnusedFields))
		syncChecks = append(syncChecks, informer.HasSynced)
		go informer.RunWithContext(ctx)
	}
	if err == nil && !cache.WaitForCacheSync(ctx.Done(), syncChecks...) {
		err = context.Cause(ctx)
	}
	return i, err
}

// removeUnusedFields saves memory, since the informers have every pod of the cluster.
func removeUnusedFields(value any) (any, error) {
	if pod, isPod := value.(*corev1.Pod); isPod && len(listClaimNames(pod)) == 0 && !isGated(pod) {
		metadata := metav1.ObjectMeta{Namespace: pod.Namespace, Name: pod.Name, ResourceVersion: pod.ResourceVersion}
		return &corev1.Pod{ObjectMeta: metadata}, nil
	}
	if metadata, hasMetadata := value.(metav1.Object); hasMetadata {
		metadata.SetManagedFields(nil)
	}
	return value, nil
}

func indexByName[Object metav1.Object](informer cache.SharedIndexInformer) map[string]Object {
	objects := map[string]Object{}
	for _, value := range informer.GetStore().List() {
		objects[value.(Object).GetName()] = value.(Object)
	}
	return objects
}

// readState returns a state without volumes.
func (i *informers) readState() *state {
	s := &state{
		claims:            map[types.NamespacedName]*corev1.PersistentVolumeClaim{},
		persistentVolumes: indexByName[*corev1.PersistentVolume](i.persistentVolumes),
		classes:           indexByName[*storagev1.StorageClass](i.classes),
		nodes:             indexByName[*corev1.Node](i.nodes),
		leases:            i.leases.getStates(time.Now()),
	}
	for _, value := range i.claims.GetStore().List() {
		claim := value.(*corev1.PersistentVolumeClaim)
		s.claims[types.NamespacedName{Namespace: claim.Namespace, Name: claim.Name}] = claim
	}
	for _, value := range i.pods.GetStore().List() {
		if pod := value.(*corev1.Pod); pod.UID != "" { // removeUnusedFields leaves no UID.
			s.pods = append(s.pods, pod)
		}
	}
	return s
}
