package podrecovery

import (
	"maps"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// refusalLifetime covers the creation of a pod's replacement, including the backoff of a Job.
const refusalLifetime = 7 * time.Minute

// refusals takes the role of unschedulableAnnotation for a pod whose PersistentVolume does not exist yet,
// or ends with the pod. A new leader lacks them, which costs one more replacement. The zero value is ready for use.
type refusals struct {
	mutex sync.Mutex
	// expiryTimes has an entry for each region in which the scheduler has found no node for a workload's pod.
	expiryTimes map[refusal]time.Time
}

type refusal struct {
	workloadID types.UID
	region     string
}

func createRefusal(pod *corev1.Pod, region string) refusal {
	created := refusal{region: region}
	if owner := metav1.GetControllerOfNoCopy(pod); owner != nil {
		created.workloadID = owner.UID
	}
	return created
}

func (r *refusals) addRefusal(added refusal, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.expiryTimes == nil {
		r.expiryTimes = map[refusal]time.Time{}
	}
	r.expiryTimes[added] = now.Add(refusalLifetime)
}

func (r *refusals) listRefusals(now time.Time) map[refusal]time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.expiryTimes, func(_ refusal, expiryTime time.Time) bool { return now.After(expiryTime) })
	return maps.Clone(r.expiryTimes)
}
