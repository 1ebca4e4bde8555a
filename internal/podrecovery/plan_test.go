package podrecovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	storagev1 "k8s.io/api/storage/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes/fake"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/csi"
)

// fixture has the nodes east and west, and a pod that runs on east with the volume db.
type fixture struct {
	*state
	pod              *corev1.Pod
	claim            *corev1.PersistentVolumeClaim
	persistentVolume *corev1.PersistentVolume
	volume           *epochvolv1.Volume
}

func newFixture() *fixture {
	f := &fixture{
		pod: &corev1.Pod{
			ObjectMeta: metav1.ObjectMeta{
				Namespace: "shop", Name: "db-0", UID: "first",
				OwnerReferences: []metav1.OwnerReference{{Kind: "StatefulSet", Controller: new(true)}},
				Annotations:     map[string]string{placementName: `{"region":"east","has_selector":true,"generations":{"db":1}}`},
			},
			Spec: corev1.PodSpec{
				NodeName: "east", NodeSelector: map[string]string{corev1.LabelTopologyRegion: "east"},
				Containers: []corev1.Container{{VolumeMounts: []corev1.VolumeMount{{Name: "data"}}}},
				Volumes: []corev1.Volume{{Name: "data", VolumeSource: corev1.VolumeSource{
					PersistentVolumeClaim: &corev1.PersistentVolumeClaimVolumeSource{ClaimName: "data"},
				}}},
			},
			Status: corev1.PodStatus{Phase: corev1.PodRunning},
		},
		claim: &corev1.PersistentVolumeClaim{
			ObjectMeta: metav1.ObjectMeta{Namespace: "shop", Name: "data"},
			Spec:       corev1.PersistentVolumeClaimSpec{VolumeName: "db", StorageClassName: new("epochvol")},
		},
		persistentVolume: &corev1.PersistentVolume{
			ObjectMeta: metav1.ObjectMeta{Name: "db", Annotations: map[string]string{
				hostAnnotation: "east", deviceAnnotation: `{"lineage":7,"boot_id":"3","generation":1,"machine_id":"first"}`,
			}},
			Spec: corev1.PersistentVolumeSpec{
				ClaimRef: &corev1.ObjectReference{Namespace: "shop", Name: "data"},
				PersistentVolumeSource: corev1.PersistentVolumeSource{
					CSI: &corev1.CSIPersistentVolumeSource{Driver: csi.DriverName, VolumeHandle: "db/1"},
				},
			},
		},
		volume: &epochvolv1.Volume{
			Name: "db", Id: "1", Region: "east", Generation: 1, IsServing: true,
			Attachments: []*epochvolv1.Attachment{{Id: 7 << 32, Host: "east", BootId: 3}},
		},
	}
	f.state = &state{
		pods:              []*corev1.Pod{f.pod},
		claims:            map[types.NamespacedName]*corev1.PersistentVolumeClaim{{Namespace: "shop", Name: "data"}: f.claim},
		persistentVolumes: map[string]*corev1.PersistentVolume{"db": f.persistentVolume},
		classes: map[string]*storagev1.StorageClass{
			"epochvol": {Provisioner: csi.DriverName, Parameters: map[string]string{csi.RegionParameter: "west"}},
		},
		nodes: map[string]*corev1.Node{}, leases: map[string]leaseState{},
		volumes: map[csi.Handle]*epochvolv1.Volume{csi.GetHandle(f.volume): f.volume},
	}
	for _, name := range []string{"east", "west"} {
		f.leases[name], f.nodes[name] = leaseStable, &corev1.Node{
			ObjectMeta: metav1.ObjectMeta{Labels: map[string]string{corev1.LabelTopologyRegion: name}},
			Status:     corev1.NodeStatus{Conditions: []corev1.NodeCondition{{Type: corev1.NodeReady, Status: corev1.ConditionTrue}}},
		}
	}
	return f
}

// addClaim adds a claim and a PersistentVolume that both have name.
func (f *fixture) addClaim(name, handle string) corev1.VolumeSource {
	claim, persistentVolume := f.claim.DeepCopy(), f.persistentVolume.DeepCopy()
	claim.Name, claim.Spec.VolumeName, persistentVolume.Name, persistentVolume.Spec.ClaimRef.Name = name, name, name, name
	persistentVolume.Spec.CSI.VolumeHandle = handle
	f.claims[types.NamespacedName{Namespace: "shop", Name: name}], f.persistentVolumes[name] = claim, persistentVolume
	return corev1.VolumeSource{PersistentVolumeClaim: &corev1.PersistentVolumeClaimVolumeSource{ClaimName: name}}
}

// addNodes adds count nodes to region.
func (f *fixture) addNodes(region string, count int, lease leaseState) {
	for range count {
		name := fmt.Sprint("node-", len(f.nodes))
		f.leases[name], f.nodes[name] = lease, f.nodes["west"].DeepCopy()
		f.nodes[name].Labels[corev1.LabelTopologyRegion] = region
	}
}

var changes = map[string]func(*fixture){
	"failover":      func(f *fixture) { f.volume.Generation, f.volume.Region = 2, "west" },
	"moved":         func(f *fixture) { f.volume.Region = "west" },
	"moving":        func(f *fixture) { f.volume.TargetRegion = "north" },
	"detached":      func(f *fixture) { f.volume.Attachments = nil },
	"foreign-host":  func(f *fixture) { f.volume.Attachments[0].Host = "backup" },
	"no-listing":    func(f *fixture) { f.volumes = nil },
	"east-silent":   func(f *fixture) { f.leases["east"] = leaseSilent },
	"east-unknown":  func(f *fixture) { f.nodes["east"].Status.Conditions[0].Status = corev1.ConditionUnknown },
	"east-deleted":  func(f *fixture) { delete(f.nodes, "east"); delete(f.leases, "east") },
	"west-returned": func(f *fixture) { f.leases["west"] = leaseRenewed },
	"west-tainted": func(f *fixture) {
		f.nodes["west"].Spec.Taints = []corev1.Taint{{Key: "gpu", Effect: corev1.TaintEffectNoSchedule}}
	},
	"bare":        func(f *fixture) { f.pod.OwnerReferences = nil },
	"tolerant":    func(f *fixture) { f.pod.Spec.Tolerations = []corev1.Toleration{{Operator: corev1.TolerationOpExists}} },
	"unused":      func(f *fixture) { f.pod.Spec.Containers = nil },
	"pending":     func(f *fixture) { f.pod.Status.Phase = corev1.PodPending },
	"succeeded":   func(f *fixture) { f.pod.Status.Phase = corev1.PodSucceeded },
	"unscheduled": func(f *fixture) { f.pod.Spec.NodeName, f.pod.Status.Phase = "", corev1.PodPending },
	"on-west":     func(f *fixture) { f.pod.Spec.NodeName, f.pod.Status.Phase = "west", corev1.PodPending },
	"unplaced":    func(f *fixture) { f.pod.Annotations = nil },
	"recent":      func(f *fixture) { f.pod.CreationTimestamp = metav1.Now() },
	"gated": func(f *fixture) {
		f.pod.Annotations, f.pod.Spec.NodeSelector, f.pod.Spec.NodeName = nil, nil, ""
		f.pod.Spec.SchedulingGates = []corev1.PodSchedulingGate{{Name: placementName}}
	},
	"unschedulable": func(f *fixture) {
		f.pod.Spec.NodeName, f.pod.Status.Phase = "", corev1.PodPending
		f.pod.Status.Conditions = []corev1.PodCondition{{Type: corev1.PodScheduled, Reason: corev1.PodReasonUnschedulable}}
	},
	"east-refused": func(f *fixture) { f.persistentVolume.Annotations[unschedulableAnnotation] = "east" },
	"west-refused": func(f *fixture) { f.persistentVolume.Annotations[unschedulableAnnotation] = "west" },
	"east-volume": func(f *fixture) {
		requirement := corev1.NodeSelectorRequirement{
			Key: corev1.LabelTopologyRegion, Operator: corev1.NodeSelectorOpIn, Values: []string{"east"},
		}
		f.persistentVolume.Spec.NodeAffinity = &corev1.VolumeNodeAffinity{Required: &corev1.NodeSelector{
			NodeSelectorTerms: []corev1.NodeSelectorTerm{{MatchExpressions: []corev1.NodeSelectorRequirement{requirement}}},
		}}
	},
	"neighbor": func(f *fixture) {
		neighbor := f.pod.DeepCopy()
		neighbor.Annotations[placementName] = `{"region":"west","generations":{"db":2}}`
		f.pods = append(f.pods, neighbor)
	},
	"resumed":     func(f *fixture) { f.volume.Attachments[0].Id++ },
	"reattached":  func(f *fixture) { f.volume.Attachments[0].Id = 8 << 32 },
	"rebooted":    func(f *fixture) { f.volume.Attachments[0].BootId = 4 },
	"rebuilt":     func(f *fixture) { f.volume.Attachments[0].Id = 0 },
	"reinstalled": func(f *fixture) { f.nodes["east"].Status.NodeInfo.MachineID = "second" },
	"job":         func(f *fixture) { f.pod.Spec.RestartPolicy = corev1.RestartPolicyNever },
	"single-pod": func(f *fixture) {
		f.claim.Spec.AccessModes = []corev1.PersistentVolumeAccessMode{corev1.ReadWriteOncePod}
	},
	"running-user": func(f *fixture) { f.pods = append(f.pods, newFixture().pod) },
	"late-binding": func(f *fixture) {
		f.claim.Spec.VolumeName, f.classes["epochvol"].Parameters[csi.RegionParameter] = "", "east"
		f.classes["epochvol"].VolumeBindingMode = new(storagev1.VolumeBindingWaitForFirstConsumer)
	},
	"immediate": func(f *fixture) { f.classes["epochvol"].VolumeBindingMode = new(storagev1.VolumeBindingImmediate) },
	"ephemeral": func(f *fixture) {
		f.claim.OwnerReferences = []metav1.OwnerReference{{UID: f.pod.UID, Controller: new(true)}}
	},
	"successor": func(f *fixture) {
		successor := f.pod.DeepCopy()
		successor.Annotations[placementName] = fmt.Sprintf(`{"region":%q,"generations":{"db":%d}}`, f.volume.Region, f.volume.Generation)
		successor.Spec.NodeName, successor.Status.Phase = "west", corev1.PodPending
		f.pods = append(f.pods, successor)
	},
	"sibling": func(f *fixture) {
		sibling := &epochvolv1.Volume{
			Name: "log", Id: "2", Region: "east", Generation: 1, Attachments: []*epochvolv1.Attachment{{Id: 9 << 32, Host: "east"}},
		}
		f.volumes[csi.GetHandle(sibling)] = sibling
		f.pod.Annotations[placementName] = `{"region":"east","generations":{"db":1,"log":1}}`
		f.pod.Spec.Containers[0].VolumeMounts = []corev1.VolumeMount{{Name: "data"}, {Name: "log"}}
		f.pod.Spec.Volumes = append(f.pod.Spec.Volumes, corev1.Volume{Name: "log", VolumeSource: f.addClaim("log", "log/2")})
	},
	"sibling-released": func(f *fixture) { f.volumes[csi.Handle{Name: "log", ID: "2"}].Attachments = nil },
	"sibling-deleted":  func(f *fixture) { delete(f.volumes, csi.Handle{Name: "log", ID: "2"}) },
	"alias":            func(f *fixture) { f.pod.Spec.Volumes[0].VolumeSource = f.addClaim("alias", "db/1") },
	"other-claim":      func(f *fixture) { f.persistentVolume.Spec.ClaimRef.Namespace = "bank" },
	"no-pod":           func(f *fixture) { f.pods = nil },
	"no-claim":         func(f *fixture) { clear(f.claims) },
	"unbound":          func(f *fixture) { f.claim.Spec.VolumeName = "" },
	"other-driver":     func(f *fixture) { f.persistentVolume.Spec.CSI.Driver = "other" },
	"unrecorded":       func(f *fixture) { f.persistentVolume.Annotations = nil },
	"no-force": func(f *fixture) {
		f.persistentVolume.Spec.CSI.VolumeAttributes = map[string]string{csi.ForcePodDeletionParameter: "false"}
	},
	"unlisted": func(f *fixture) { clear(f.volumes); f.unavailableNames = []string{"db"} },
	"sibling-unlisted": func(f *fixture) {
		delete(f.volumes, csi.Handle{Name: "log", ID: "2"})
		f.unavailableNames = []string{"log"}
	},
	"large-silent-east":  func(f *fixture) { f.addNodes("east", 9, leaseSilent) },
	"silent-west-node":   func(f *fixture) { f.addNodes("west", 1, leaseSilent) },
	"returned-west-node": func(f *fixture) { f.addNodes("west", 1, leaseRenewed) },
	"stable-east-node":   func(f *fixture) { f.addNodes("east", 1, leaseStable) },
	"silent-north":       func(f *fixture) { f.addNodes("north", 2, leaseSilent) },
	"released": func(f *fixture) {
		f.persistentVolume.Status.Phase = corev1.VolumeReleased
		f.persistentVolume.Spec.PersistentVolumeReclaimPolicy = corev1.PersistentVolumeReclaimDelete
	},
}

func describeAction(planned action) string {
	words := []string{string(planned.kind), planned.placement.Region}
	if planned.placement.HasSelector {
		words = append(words, "selector")
	}
	if planned.device != nil {
		words = append(words, "device")
	}
	for range planned.fences {
		words = append(words, "fencing", planned.host)
	}
	if planned.delay > 0 {
		words = append(words, "after", planned.delay.String())
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

func TestPlanActions(t *testing.T) {
	for names, expected := range map[string]string{
		"": "",

		"failover":                        "delete, force-delete fencing east after 30s",
		"failover east-silent":            "force-delete fencing east",
		"failover east-silent no-force":   "delete",
		"failover east-silent bare":       "warn",
		"failover east-silent no-listing": "",
		"failover neighbor reattached":    "delete, warn after 30s, record-host device",
		"failover neighbor":               "delete, force-delete fencing east after 30s",
		"failover other-claim":            "",
		"failover succeeded":              "",
		"detached":                        "delete after 10s, force-delete fencing east after 40s",
		"foreign-host":                    "delete after 10s, force-delete fencing east after 40s",
		"detached pending":                "",
		"detached unused":                 "",

		"east-silent":                            "",
		"east-silent east-unknown":               "force-delete fencing east",
		"east-silent east-unknown tolerant":      "",
		"east-silent east-unknown west-returned": "",

		"moved":              "evict",
		"moved moving":       "",
		"moved bare":         "",
		"moved west-tainted": "",
		"moved unscheduled":  "delete after 10s",
		"on-west detached":   "",

		"moved east-volume":          "",
		"gated moved east-volume":    "place",
		"unscheduled":                "",
		"unschedulable":              "record-region east after 20s",
		"unschedulable bare":         "",
		"unschedulable east-refused": "delete after 10s",
		"gated east-refused":         "place",
		"moved west-refused":         "",
		"moved east-refused":         "evict, record-region",

		"gated":                         "place east selector",
		"gated failover":                "place west selector",
		"gated failover west-tainted":   "place",
		"gated east-silent":             "place",
		"gated unbound":                 "place west selector",
		"gated no-claim":                "",
		"gated no-listing":              "",
		"gated no-listing other-driver": "place",
		"unplaced moved":                "place",
		"unplaced moved recent":         "place west",

		"unrecorded":                      "record-host device",
		"unrecorded pending":              "record-host",
		"resumed":                         "",
		"rebooted":                        "record-host device",
		"on-west":                         "warn after 30s",
		"on-west east-silent":             "release fencing east after 10s",
		"on-west east-deleted":            "release fencing east after 10s",
		"on-west east-deleted unrecorded": "",
		"on-west foreign-host":            "",
		"no-pod":                          "",
		"no-pod released":                 "warn after 30s",
		"no-pod released east-silent":     "release fencing east after 10s",

		// A live node is fenced only from a volume that accepts none of its writes.
		"successor succeeded":                     "warn after 30s",
		"failover successor succeeded":            "release fencing east after 30s",
		"failover successor succeeded resumed":    "release fencing east after 30s",
		"failover successor succeeded reattached": "warn after 30s",
		"failover successor succeeded rebooted":   "warn after 30s",
		"on-west rebuilt":                         "release fencing east after 30s",
		"on-west reinstalled":                     "release fencing east after 30s",
		"failover sibling":                        "delete, warn after 30s",
		"failover sibling sibling-released":       "delete, force-delete fencing east fencing east after 30s",
		"failover sibling east-silent":            "force-delete fencing east fencing east",

		// A volume that the listing omits as unavailable may still accept the node's writes.
		"east-silent east-unknown unlisted": "warn",
		"failover sibling sibling-unlisted": "delete, warn after 30s",
		"failover sibling sibling-deleted":  "delete, force-delete fencing east after 30s",

		// Apart from one lost region, half of the nodes must reach the API server.
		"east-silent east-unknown large-silent-east":                     "force-delete fencing east",
		"east-silent east-unknown large-silent-east silent-west-node":    "force-delete fencing east",
		"east-silent east-unknown large-silent-east silent-north":        "",
		"east-silent east-unknown large-silent-east stable-east-node":    "",
		"east-silent east-unknown silent-west-node silent-west-node":     "",
		"east-silent east-unknown returned-west-node returned-west-node": "",
		"on-west east-silent silent-west-node silent-west-node":          "warn after 30s",
		"failover east-silent silent-west-node silent-west-node":         "delete, force-delete fencing east after 30s",

		// The pod may have completed.
		"detached job":                          "delete after 30s, force-delete fencing east after 1m0s",
		"detached job east-silent":              "",
		"detached job east-silent east-unknown": "force-delete fencing east",
		"failover job east-silent":              "force-delete fencing east",

		// Only some claims are the scheduler's reason.
		"unschedulable running-user":            "record-region east after 20s",
		"unschedulable running-user single-pod": "",
		"unschedulable late-binding immediate":  "",

		// Two PersistentVolumes name the volume.
		"successor alias east-silent": "",
		"alias released east-silent":  "",
	} {
		f := newFixture()
		for name := range strings.FieldsSeq(names) {
			changes[name](f)
		}
		var descriptions []string
		for _, planned := range planActions(f.state) {
			descriptions = append(descriptions, describeAction(planned))
			for _, plannedFence := range planned.fences {
				if strings.Contains(names, "foreign-host") && len(plannedFence.attachmentIDs) > 0 {
					t.Errorf("with %q the fence has attachmentIDs=%v, expected none", names, plannedFence.attachmentIDs)
				}
			}
		}
		if actual := strings.Join(descriptions, ", "); actual != expected {
			t.Errorf("with %q the actions are %q, expected %q", names, actual, expected)
		}
	}
}

func TestDelayRestartsWhenActionIsNotPlanned(t *testing.T) {
	var actions schedule
	planned := []action{{kind: actionDelete, pod: newFixture().pod, delay: 10 * time.Second}}
	for _, step := range []struct {
		seconds       int64
		planned       []action
		expectedCount int
	}{{0, planned, 0}, {9, nil, 0}, {10, planned, 0}, {20, planned, 1}, {21, planned, 0}} {
		if due := actions.startDueActions(step.planned, time.Unix(step.seconds, 0)); len(due) != step.expectedCount {
			t.Fatalf("at %d s, %d actions are due, expected %d", step.seconds, len(due), step.expectedCount)
		}
	}
}

func TestLeaseIsStableOnlyWithoutGap(t *testing.T) {
	var tracker leaseTracker
	for _, step := range []struct {
		seconds, renewSeconds int64
		expected              leaseState
	}{{0, 0, leaseRenewed}, {10, 10, leaseRenewed}, {20, 20, leaseStable}, {40, 20, leaseSilent}, {41, 41, leaseRenewed}} {
		now := time.Unix(step.seconds, 0)
		tracker.recordLease("east", time.Unix(step.renewSeconds, 0), now)
		if actual := tracker.getStates(now)["east"]; actual != step.expected {
			t.Fatalf("at %d s the state is %d, expected %d", step.seconds, actual, step.expected)
		}
	}
}

type fakeCluster struct {
	Cluster
	report *epochvolv1.Failover
}

func (c *fakeCluster) ListFailovers(
	context.Context, *epochvolv1.ListFailoversRequest,
) (*epochvolv1.ListFailoversResponse, error) {
	return &epochvolv1.ListFailoversResponse{Failovers: []*epochvolv1.Failover{c.report}}, nil
}

func TestEachStateOfFailoverHasOneEvent(t *testing.T) {
	f := newFixture()
	f.volume.Forks = []*epochvolv1.Fork{{Epoch: 4}}
	cluster := &fakeCluster{report: &epochvolv1.Failover{Volume: "db", NewEpoch: 4, IsLossPossible: true, State: "open"}}
	for _, step := range []struct {
		isComplete   bool
		expectedText string
	}{{false, "unknown"}, {false, ""}, {true, "Lost writes: 21"}, {true, ""}} {
		if step.isComplete {
			cluster.report.State, cluster.report.LostWriteCount = "complete", new(uint64(21))
		}
		api := fake.NewClientset(f.persistentVolumes["db"])
		err := (&Controller{cluster: cluster, api: api}).reportFailovers(t.Context(), f.state)
		events, listErr := api.CoreV1().Events("shop").List(t.Context(), metav1.ListOptions{})
		annotated, getErr := api.CoreV1().PersistentVolumes().Get(t.Context(), "db", metav1.GetOptions{})
		if err := errors.Join(err, listErr, getErr); err != nil {
			t.Fatal(err)
		}
		f.persistentVolumes["db"] = annotated
		hasText := slices.ContainsFunc(events.Items, func(event corev1.Event) bool {
			return strings.Contains(event.Message, step.expectedText)
		})
		if hasText != (step.expectedText != "") {
			t.Fatalf("the Events are %s, expected the text %q", fmt.Sprint(events.Items), step.expectedText)
		}
	}
}
