package e2e_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

const maxConcurrentVerificationCount = 32

type volume = epochvolv1.Volume

// messagePointer constrains a type parameter to the pointer type of an API message.
type messagePointer[Message any] interface {
	*Message
	proto.Message
}

func decodeMessage[Message any, Pointer messagePointer[Message]](c *testCluster, text []byte) Pointer {
	c.t.Helper()
	message := Pointer(new(Message))
	requireSuccess(c.t, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(text, message))
	return message
}

// runForMessage runs a command with --json whose output is one API message.
func runForMessage[Message any, Pointer messagePointer[Message]](c *testCluster, arguments ...string) Pointer {
	c.t.Helper()
	return decodeMessage[Message, Pointer](c, runJSON[json.RawMessage](c, arguments...))
}

// runForMessages runs a command with --json whose output is an array of API messages.
func runForMessages[Message any, Pointer messagePointer[Message]](c *testCluster, arguments ...string) (messages []Pointer) {
	c.t.Helper()
	for _, text := range runJSON[[]json.RawMessage](c, arguments...) {
		messages = append(messages, decodeMessage[Message, Pointer](c, text))
	}
	return messages
}

func (c *testCluster) getVolume(name string) *volume {
	c.t.Helper()
	return runForMessage[volume](c, "volume", "show", name)
}

func (c *testCluster) getStatus() *epochvolv1.GetStatusResponse {
	c.t.Helper()
	return runForMessage[epochvolv1.GetStatusResponse](c, "status")
}

func (c *testCluster) listFailovers() []*epochvolv1.Failover {
	c.t.Helper()
	return runForMessages[epochvolv1.Failover](c, "failover", "list")
}

// getFailover returns the latest report of the volume.
func (c *testCluster) getFailover(name string) *epochvolv1.Failover {
	c.t.Helper()
	return runForMessage[epochvolv1.Failover](c, "failover", "show", name)
}

func (c *testCluster) getRegion(name string) *epochvolv1.Region {
	c.t.Helper()
	regions := runForMessages[epochvolv1.Region](c, "region", "list")
	return regions[slices.IndexFunc(regions, func(region *epochvolv1.Region) bool { return region.GetName() == name })]
}

// checkVolumes returns an error that describes the first volume for which isExpected is false.
func (c *testCluster) checkVolumes(isExpected func(*volume) bool) error {
	c.t.Helper()
	for _, v := range runForMessages[volume](c, "volume", "list") {
		if !isExpected(v) {
			return fmt.Errorf("volume is {%v}", v)
		}
	}
	return nil
}

func (c *testCluster) expectVolumes(description string, isExpected func(*volume) bool) {
	c.t.Helper()
	if err := c.checkVolumes(isExpected); err != nil {
		c.t.Errorf("%v, expected %s", err, description)
	}
}

func (c *testCluster) waitForVolumes(description string, isExpected func(*volume) bool) {
	c.t.Helper()
	waitUntil(c.t, "every volume has "+description, func() error { return c.checkVolumes(isExpected) })
}

// waitForVolume returns the first description of the volume for which isExpected is true.
func (c *testCluster) waitForVolume(name, description string, isExpected func(*volume) bool) (v *volume) {
	c.t.Helper()
	waitUntil(c.t, "volume "+name+" has "+description, func() error {
		if v = c.getVolume(name); !isExpected(v) {
			return fmt.Errorf("volume is {%v}", v)
		}
		return nil
	})
	return v
}

// waitUntilRedundant waits until every volume has all three followers, and they are up to date.
func (c *testCluster) waitUntilRedundant() {
	c.t.Helper()
	c.waitForVolumes("a complete standby, a witness and a synchronized mirror", func(v *volume) bool {
		return hasCompleteStandby(v) && v.GetWitnessNode() != "" && v.GetIsMirrorSynchronized()
	})
}

// hasCompleteStandby is stricter than `protected`, which a standby and a witness can also provide together.
func hasCompleteStandby(v *volume) bool {
	return v.GetIsServing() && v.GetProtection() == "protected" && v.GetBackfill() == nil
}

// waitUntilActive waits for a region that has failed, and checks that it owns no volume before it is active.
func (c *testCluster) waitUntilActive(name string) {
	c.t.Helper()
	waitUntil(c.t, "region "+name+" is active", func() error {
		region := c.getRegion(name)
		if region.GetState() == "active" {
			return nil
		}
		if region.GetOwnedVolumeCount() != 0 {
			c.t.Fatalf("region is {%v}, expected it to own no volume until it is active", region)
		}
		return fmt.Errorf("region is {%v}", region)
	})
}

// expectNoFailover checks that every volume is in its first epoch, and that there is no report.
func (c *testCluster) expectNoFailover() {
	c.t.Helper()
	c.expectVolumes("epoch 1", func(v *volume) bool { return v.GetEpoch() == 1 })
	if failovers := c.listFailovers(); len(failovers) != 0 {
		c.t.Errorf("there are %d failover reports, expected 0; the first is {%v}", len(failovers), failovers[0])
	}
}

func (c *testCluster) expectRegionState(expectedState string, names ...string) {
	c.t.Helper()
	for _, name := range names {
		if region := c.getRegion(name); region.GetState() != expectedState {
			c.t.Errorf("region is {%v}, expected state %s", region, expectedState)
		}
	}
}

// verifyVolumes checks that every standby holds the same data as its owner. It uses the API, since there may be thousands.
func (c *testCluster) verifyVolumes() {
	c.t.Helper()
	c.waitForVolumes("a complete standby", hasCompleteStandby)
	adminClient := c.openClient()
	var workers errgroup.Group
	workers.SetLimit(maxConcurrentVerificationCount)
	for _, v := range c.listVolumes() {
		workers.Go(func() error {
			response, err := adminClient.VerifyVolume(c.t.Context(), &epochvolv1.VerifyVolumeRequest{Name: v.Name})
			if err == nil && !response.GetIsIdentical() {
				return fmt.Errorf("the replicas of volume %s differ: {%v}", v.Name, response)
			}
			return err
		})
	}
	requireSuccess(c.t, workers.Wait())
}

// readMetric returns one series, such as `epochvol_volumes{protection="unknown"}`, of a node or controller.
func (c *testCluster) readMetric(processName, series string) float64 {
	c.t.Helper()
	node, err := c.config.FindNode(processName)
	address := node.ControlAddress
	if err != nil {
		controller, err := c.config.FindController(processName)
		requireSuccess(c.t, err)
		address = controller.APIAddress
	}
	response, err := (&http.Client{Timeout: defaultTimeout}).Get("http://" + address + "/metrics")
	requireSuccess(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireSuccess(c.t, err)
	_, rest, _ := strings.Cut(string(body), "\n"+series+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		c.t.Fatalf("read metric %s of %s: status=%q: %v", series, processName, response.Status, err)
	}
	return value
}

// sumMetric returns the sum of one series over the nodes of a region.
func (c *testCluster) sumMetric(region, series string) (sum float64) {
	c.t.Helper()
	for _, node := range c.config.Nodes {
		if node.Region == region {
			sum += c.readMetric(node.Name, series)
		}
	}
	return sum
}
