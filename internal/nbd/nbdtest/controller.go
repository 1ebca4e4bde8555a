package nbdtest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/coordinator/eventlog"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// Controller is a mock of the administration API that answers ListVolumes and ListEvents, and accepts every attachment.
type Controller struct {
	epochvolv1connect.UnimplementedAdminServiceHandler
	// Cluster names three loopback endpoints of the mock as its controllers.
	Cluster *config.Cluster

	mutex            sync.Mutex
	volumes          map[string]*epochvolv1.Volume
	unavailableNames []string
	isDown           bool
	callCount        int
	refusesListings  bool
	refusesEvents    bool
	events           *eventlog.Log
	revision         int64
}

// StartController serves the mock, with a tenant's request limit, until the test ends.
func StartController(t testing.TB) *Controller {
	t.Helper()
	controller := &Controller{Cluster: config.NewCluster(), volumes: map[string]*epochvolv1.Volume{}, events: eventlog.NewLog()}
	controller.Cluster.ClusterID = "test"
	controller.Cluster.Regions = []string{"east", "west", "north"}
	router := http.NewServeMux()
	router.Handle(epochvolv1connect.NewAdminServiceHandler(controller))
	for index, region := range controller.Cluster.Regions {
		server := httptest.NewUnstartedServer(http.MaxBytesHandler(router, network.MaxTenantBodyBytes))
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetHTTP1(true)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(server.Close)
		// A valid configuration needs these addresses, which no client dials.
		getUnusedAddress := func(number int) string { return fmt.Sprintf("127.0.0.1:%d", 10*index+number) }
		controller.Cluster.Controllers = append(controller.Cluster.Controllers, config.Controller{
			Name: region + "-controller", Region: region, DataDirectory: t.TempDir(),
			APIAddress: server.Listener.Addr().String(), QuorumAddress: getUnusedAddress(1),
		})
		controller.Cluster.Nodes = append(controller.Cluster.Nodes, config.Node{
			Name: region + "-1", Region: region, DataDirectory: t.TempDir(), Capacity: 8 << 30,
			NBDAddress: getUnusedAddress(2), PeerAddress: getUnusedAddress(3), ControlAddress: getUnusedAddress(4),
		})
	}
	return controller
}

// EditVolume changes the description of name. A new one starts served, in epoch 1 and generation 1.
func (c *Controller) EditVolume(name string, update func(*epochvolv1.Volume)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.volumes[name] == nil {
		c.volumes[name] = &epochvolv1.Volume{Name: name, Id: "1", Epoch: 1, Generation: 1, IsServing: true, AttachmentVersion: new(uint64)}
	}
	volume := c.volumes[name]
	update(volume)
	event := &epochvolv1.Event{
		Volume: name, VolumeId: volume.Id, Epoch: volume.Epoch, Generation: volume.Generation,
		Uri: volume.Uri, Region: volume.Region, Node: volume.Node, LastSurvivingSequence: math.MaxUint64,
	}
	for _, fork := range volume.Forks {
		if fork.Epoch == volume.Epoch {
			event.LastSurvivingSequence = fork.Sequence
		}
	}
	c.addEvent(event)
}

func (c *Controller) addEvent(event *epochvolv1.Event) {
	record := &wire.EventRecord{Events: []*wire.StoredEvent{{Encoded: wire.MarshalMessage(event), Volume: event.Volume}}}
	c.putEventRecord(fmt.Sprint(c.revision), record)
}

func (c *Controller) putEventRecord(name string, record proto.Message) {
	c.revision++
	change := quorum.Change{Key: quorum.TableEvents.GetKey(name), Value: wire.MarshalMessage(record)}
	if _, err := c.events.ApplyUpdate(quorum.Update{Events: []quorum.Event{{Change: change, Revision: c.revision}}}); err != nil {
		panic(err)
	}
}

// RemoveVolume makes name unknown.
func (c *Controller) RemoveVolume(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.volumes, name)
	c.addEvent(&epochvolv1.Event{Volume: name})
}

// UnlistVolume makes name unavailable, as if only nodes had its record.
func (c *Controller) UnlistVolume(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unavailableNames = append(c.unavailableNames, name)
}

// ExpireCursors changes the description of name without an event, and evicts the events after every cursor.
func (c *Controller) ExpireCursors(name string, update func(*epochvolv1.Volume)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(c.volumes[name])
	c.putEventRecord("evicted", &wire.EvictionRecord{LastEvicted: c.revision + 1})
}

// SetDown makes every call fail as it does without a quorum.
func (c *Controller) SetDown(isDown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isDown = isDown
}

// RefuseListings makes only ListVolumes fail from now on.
func (c *Controller) RefuseListings() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refusesListings = true
}

// RefuseEvents makes only ListEvents fail from now on.
func (c *Controller) RefuseEvents() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refusesEvents = true
}

// GetCallCount returns the number of ListVolumes calls so far.
func (c *Controller) GetCallCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.callCount
}

var errNoLeader = errors.New("the quorum has no leader")

func (c *Controller) ListEvents(ctx context.Context, request *epochvolv1.ListEventsRequest) (*epochvolv1.ListEventsResponse, error) {
	response, err := c.events.ListEvents(ctx, 1, request)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDown {
		return nil, connect.NewError(connect.CodeUnavailable, errNoLeader)
	}
	if c.refusesEvents {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("the mock refuses to list events"))
	}
	return response, err
}

func (c *Controller) ListVolumes(_ context.Context, request *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.callCount++
	if c.isDown || c.refusesListings {
		return nil, connect.NewError(connect.CodeUnavailable, errNoLeader)
	}
	names := request.GetNames()
	if len(names) == 0 {
		names = slices.Sorted(maps.Keys(c.volumes))
	}
	response := &epochvolv1.ListVolumesResponse{}
	for _, name := range names {
		if slices.Contains(c.unavailableNames, name) {
			if !request.OmitsUnknownNames {
				return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("the quorum lacks the record of %q", name))
			}
			response.UnavailableNames = append(response.UnavailableNames, name)
			continue
		}
		if c.volumes[name] == nil && request.OmitsUnknownNames {
			continue
		}
		if c.volumes[name] == nil {
			return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("volume %q does not exist", name))
		}
		response.Volumes = append(response.Volumes, proto.CloneOf(c.volumes[name]))
	}
	return response, nil
}

// UpdateAttachments accepts every change, and records none.
func (c *Controller) UpdateAttachments(
	_ context.Context, request *epochvolv1.UpdateAttachmentsRequest,
) (*epochvolv1.UpdateAttachmentsResponse, error) {
	results := slices.Repeat([]*epochvolv1.AttachmentResult{{}}, len(request.Changes))
	return &epochvolv1.UpdateAttachmentsResponse{Results: results}, nil
}

// ListSnapshots gives the volume one snapshot, "nightly", at the volume's own URI.
func (c *Controller) ListSnapshots(
	_ context.Context, request *epochvolv1.ListSnapshotsRequest,
) (*epochvolv1.ListSnapshotsResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	volumeName := epochvolv1.GetTargetName(request.Target)
	snapshot := &epochvolv1.Snapshot{Id: 1, Name: "nightly", Volume: volumeName, Uri: c.volumes[volumeName].GetUri()}
	return &epochvolv1.ListSnapshotsResponse{Snapshots: []*epochvolv1.Snapshot{snapshot}}, nil
}
