package podrecovery

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes/fake"
	clienttesting "k8s.io/client-go/testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// fencedCluster has one volume.
type fencedCluster struct {
	Cluster
	volume *epochvolv1.Volume
	// fenceError is returned although the change takes effect.
	fenceError error
}

func (c *fencedCluster) GetVolume(context.Context, string) (*epochvolv1.Volume, error) {
	return c.volume, nil
}

// ListVolumes lists no volume.
func (c *fencedCluster) ListVolumes(_ context.Context, request *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
	return &epochvolv1.ListVolumesResponse{UnavailableNames: request.Names}, nil
}

func (c *fencedCluster) ChangeAttachments(_ context.Context, change *epochvolv1.AttachmentChange) (uint64, error) {
	c.volume.Attachments = slices.DeleteFunc(c.volume.Attachments, func(attachment *epochvolv1.Attachment) bool {
		return slices.Contains(change.RemovedIds, attachment.Id)
	})
	return 0, c.fenceError
}

func failRequests(api *fake.Clientset, verb, resource string, err error) {
	api.PrependReactor(verb, resource, func(clienttesting.Action) (bool, runtime.Object, error) {
		return err != nil, nil, err
	})
}

func TestForcedDeletionFollowsFence(t *testing.T) {
	errUnavailable := errors.New("unavailable")
	type result struct {
		eventCount          int
		isFenced, isDeleted bool
	}
	for name, step := range map[string]struct {
		eventError, fenceError error
		hasNewAttachment       bool
		expected               result
	}{
		"success":               {expected: result{1, true, true}},
		"the Event fails":       {eventError: errUnavailable},
		"the fence times out":   {fenceError: errUnavailable, expected: result{1, true, false}},
		"the host has attached": {hasNewAttachment: true, expected: result{1, false, false}},
		"the namespace is being deleted": {
			eventError: apierrors.NewForbidden(corev1.Resource("events"), "", errUnavailable), expected: result{0, true, true},
		},
	} {
		f := newFixture()
		changes["failover"](f)
		deletion := planActions(f.state)[1]
		if step.hasNewAttachment {
			changes["reattached"](f)
		}
		api := fake.NewClientset(f.pod)
		failRequests(api, "create", "events", step.eventError)
		c := &Controller{
			cluster: &fencedCluster{volume: f.volume, fenceError: step.fenceError}, api: api, eventAPI: api,
			options: Options{Logger: slog.New(slog.DiscardHandler)},
		}
		for range 2 {
			if err := c.executeAction(t.Context(), deletion); (err == nil) != step.expected.isDeleted {
				t.Errorf("%s: the action returned %v", name, err)
			}
		}
		events, eventErr := api.CoreV1().Events("shop").List(t.Context(), metav1.ListOptions{})
		pods, podErr := api.CoreV1().Pods("shop").List(t.Context(), metav1.ListOptions{})
		if err := errors.Join(eventErr, podErr); err != nil {
			t.Fatal(err)
		}
		if actual := (result{len(events.Items), len(f.volume.Attachments) == 0, len(pods.Items) == 0}); actual != step.expected {
			t.Errorf("%s: the result is %+v, expected %+v", name, actual, step.expected)
		}
	}
}

func TestListingKeepsUnavailableNames(t *testing.T) {
	volumes, names := (&Controller{cluster: &fencedCluster{}}).listVolumes(t.Context(), newFixture().state)
	if len(volumes) > 0 || !slices.Equal(names, []string{"db"}) {
		t.Errorf("volumes=%v unavailableNames=%v, expected only the name db", volumes, names)
	}
}

func TestRecordedDeviceIsFencedOnlyAfterFailover(t *testing.T) {
	f := newFixture()
	f.persistentVolume.Annotations = nil
	api := fake.NewClientset(f.persistentVolume)
	err := (&Controller{api: api}).executeAction(t.Context(), planActions(f.state)[0])
	annotated, getErr := api.CoreV1().PersistentVolumes().Get(t.Context(), "db", metav1.GetOptions{})
	if err := errors.Join(err, getErr); err != nil {
		t.Fatal(err)
	}
	for f.volume.Generation = 1; f.volume.Generation <= 2; f.volume.Generation++ {
		if _, isPermitted := f.planFence("east", annotated, f.volume); isPermitted != (f.volume.Generation == 2) {
			t.Errorf("isPermitted=%t in generation %d, with %v", isPermitted, f.volume.Generation, annotated.Annotations)
		}
	}
}

// The informer last saw the Lease of east 21 s ago, and that of west 1 s ago.
func TestStalledInformerCausesNoFence(t *testing.T) {
	now := time.Now()
	for name, step := range map[string]struct {
		renewalAge      time.Duration
		listingError    error
		isFenceExpected bool
	}{
		"east has renewed":  {},
		"the listing fails": {renewalAge: 21 * time.Second, listingError: errors.New("unavailable")},
		"east is silent":    {renewalAge: 21 * time.Second, isFenceExpected: true},
	} {
		api := fake.NewClientset(&coordinationv1.Lease{
			ObjectMeta: metav1.ObjectMeta{Namespace: corev1.NamespaceNodeLease, Name: "east"},
			Spec:       coordinationv1.LeaseSpec{RenewTime: &metav1.MicroTime{Time: now.Add(-step.renewalAge)}},
		})
		failRequests(api, "list", "leases", step.listingError)
		c := &Controller{leaseAPI: api, informers: &informers{}, options: Options{Logger: slog.New(slog.DiscardHandler)}}
		for nodeName, ages := range map[string][]int{"east": {21}, "west": {21, 11, 1}} {
			for _, age := range ages {
				renewTime := now.Add(-time.Duration(age) * time.Second)
				c.informers.leases.recordLease(nodeName, renewTime, renewTime)
			}
		}
		f := newFixture()
		changes["on-west"](f)
		f.leases = c.informers.leases.getStates(now)
		isFence := func(planned action) bool { return planned.kind == actionRelease }
		if actual := slices.ContainsFunc(c.planConfirmedActions(t.Context(), f.state), isFence); actual != step.isFenceExpected {
			t.Errorf("%s: a fence is planned: %t, expected %t", name, actual, step.isFenceExpected)
		}
	}
}
