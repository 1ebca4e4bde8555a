package podrecovery

import (
	"testing"
	"time"

	"k8s.io/client-go/kubernetes/fake"
	clienttesting "k8s.io/client-go/testing"
	"k8s.io/client-go/tools/record"
)

func TestDeletionRequiresPlannedVersionOfPod(t *testing.T) {
	f := newFixture()
	f.pod.ResourceVersion = "41"
	changes["detached"](f)
	api := fake.NewClientset(f.pod)
	c := &Controller{api: api, recorder: &record.FakeRecorder{}}
	if err := c.executeAction(t.Context(), planActions(f.state)[0]); err != nil {
		t.Fatal(err)
	}
	actual := api.Actions()[0].(clienttesting.DeleteAction).GetDeleteOptions().Preconditions
	if actual.ResourceVersion == nil || *actual.ResourceVersion != "41" || *actual.UID != f.pod.UID {
		t.Errorf("the preconditions are %v, expected the pod's UID and version", actual)
	}
}

func TestPodWithoutLastingVolumeLeavesFullRegion(t *testing.T) {
	for _, name := range []string{"late-binding", "ephemeral"} {
		f := newFixture()
		changes["unschedulable"](f)
		changes[name](f)
		c := &Controller{api: fake.NewClientset(f.pod), recorder: &record.FakeRecorder{}}
		planned := planActions(f.state)
		if len(planned) != 1 || describeAction(planned[0]) != "delete after 20s" {
			t.Fatalf("%s: the actions are %+v, expected a deletion after 20 s", name, planned)
		}
		if err := c.executeAction(t.Context(), planned[0]); err != nil {
			t.Fatal(err)
		}
		changes["gated"](f)
		for _, step := range []struct {
			age      time.Duration
			expected string
		}{{0, "place east"}, {time.Hour, "place east selector"}} {
			f.refusals = c.refusals.listRefusals(time.Now().Add(step.age))
			if actual := describeAction(planActions(f.state)[0]); actual != step.expected {
				t.Errorf("%s: after %s the replacement gets %q, expected %q", name, step.age, actual, step.expected)
			}
		}
	}
}
