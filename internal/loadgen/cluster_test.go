package loadgen

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// mockCluster serves the public API and one NBD server for each region.
type mockCluster struct {
	epochvolv1connect.UnimplementedAdminServiceHandler
	config   *config.Cluster
	backends map[string]*nbdtest.Backend
	servers  map[string]*nbdtest.Server

	mutex     sync.Mutex
	volumes   map[string]*mockVolume
	snapshots []*epochvolv1.Snapshot
	// scrapeCount drives the metrics.
	scrapeCount int
}

type mockVolume struct {
	listing *epochvolv1.Volume
	disk    *nbdtest.Volume
	// standby is the copy to which failOver returns, and unshipped describes the writes since it was made.
	standby   *nbdtest.Volume
	unshipped []*epochvolv1.LostWrite
	report    *epochvolv1.Failover
}

func startMockCluster(t testing.TB) *mockCluster {
	c := &mockCluster{
		config: config.NewCluster(), backends: map[string]*nbdtest.Backend{}, servers: map[string]*nbdtest.Server{}, volumes: map[string]*mockVolume{},
	}
	c.config.Regions = []string{"east", "west", "north"}
	for _, region := range c.config.Regions {
		c.backends[region] = nbdtest.NewBackend()
		c.servers[region] = nbdtest.StartServer(t, nbd.ServerOptions{Backend: c.backends[region]})
	}
	mux := http.NewServeMux()
	mux.Handle(epochvolv1connect.NewAdminServiceHandler(c))
	server, node, stoppedNode := httptest.NewServer(mux), httptest.NewServer(http.HandlerFunc(c.serveMetrics)), httptest.NewServer(nil)
	t.Cleanup(server.Close)
	t.Cleanup(node.Close)
	t.Cleanup(stoppedNode.Close)
	c.config.Controllers = []config.Controller{{Name: "controller", APIAddress: server.Listener.Addr().String()}}
	c.config.Nodes = []config.Node{{ControlAddress: node.Listener.Addr().String()}, {ControlAddress: stoppedNode.Listener.Addr().String()}}
	return c
}

func (c *mockCluster) serveMetrics(response http.ResponseWriter, _ *http.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scrapeCount++
	_, _ = fmt.Fprintf(response, "# TYPE %[1]s gauge\n%[1]s 0.25\n", lagMetricName)
	for index, name := range counterMetricNames {
		_, _ = fmt.Fprintf(response, "# TYPE %[1]s counter\n%[1]s %d\n", name, (1000+c.scrapeCount)*(index+1))
	}
}

// exportVolume serves the volume's disk in region under the name of its generation. It requires c.mutex.
func (c *mockCluster) exportVolume(v *mockVolume, region string) {
	name := v.listing.GetName()
	if v.listing.GetGeneration() > 1 {
		name = fmt.Sprintf("%s@%d", name, v.listing.GetGeneration())
	}
	c.backends[region].AddVolume(name, v.disk)
	v.listing.Region, v.listing.Uri = region, c.servers[region].GetURI(name)
	v.listing.Epoch, _ = v.disk.GetPosition()
}

// changeVolumes calls change for every volume, under c.mutex.
func (c *mockCluster) changeVolumes(change func(*mockVolume)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, v := range c.volumes {
		change(v)
	}
}

// stopShipping copies each volume to its standby for the last time, and lists the later writes.
// The copy is made by the interceptor, so that no write falls between the two.
func (c *mockCluster) stopShipping() {
	c.changeVolumes(func(v *mockVolume) {
		disk := v.disk
		disk.SetInterceptor(func(request *nbd.Request) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if v.disk != disk {
				// A partitioned owner stays silent.
				return
			}
			if v.standby == nil {
				v.standby = disk.CloneVolume()
			}
			if request.Command.IsModification() {
				epoch, sequence := disk.GetPosition()
				item := &epochvolv1.LostWrite{Epoch: epoch, Sequence: sequence + 1, Offset: request.Offset, Length: uint64(request.Length), Kind: "zero"}
				if request.Command == nbd.CommandWrite {
					item.Kind, item.Checksum = "write", crc32.Checksum(request.Data, crc32.MakeTable(crc32.Castagnoli))
				}
				v.unshipped = append(v.unshipped, item)
			}
			disk.ExecuteRequest(request)
		})
	})
}

// failOver promotes each standby in the region west. The reported fork is too high by forkError.
func (c *mockCluster) failOver(forkError uint64) {
	c.changeVolumes(func(v *mockVolume) {
		epoch, fork := v.standby.GetPosition()
		v.report = &epochvolv1.Failover{
			Volume: v.listing.GetName(), OldEpoch: epoch - 1, NewEpoch: epoch, OldRegion: v.listing.GetRegion(), NewRegion: "west",
			LastSurvivingSequence: fork + forkError, State: "complete", IsLossPossible: true, LostWriteCount: new(uint64(len(v.unshipped))),
		}
		v.disk, v.listing.Forks = v.standby, []*epochvolv1.Fork{{Epoch: epoch, Sequence: fork}}
		v.listing.Generation++
		c.exportVolume(v, "west")
	})
}

func (c *mockCluster) CreateVolumes(_ context.Context, request *epochvolv1.CreateVolumesRequest) (*epochvolv1.CreateVolumesResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range request.GetNames() {
		c.volumes[name] = &mockVolume{
			disk:    nbdtest.NewVolume(request.GetSizeBytes()),
			listing: &epochvolv1.Volume{Name: name, Generation: 1, Mode: request.GetMode(), SizeBytes: request.GetSizeBytes(), IsServing: true},
		}
		c.exportVolume(c.volumes[name], request.GetRegion())
	}
	return &epochvolv1.CreateVolumesResponse{}, nil
}

func (c *mockCluster) DeleteVolumes(_ context.Context, request *epochvolv1.DeleteVolumesRequest) (*epochvolv1.DeleteVolumesResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range request.GetNames() {
		if v := c.volumes[name]; v != nil && request.GetIds()[name] == v.listing.GetId() {
			delete(c.volumes, name)
		}
	}
	return &epochvolv1.DeleteVolumesResponse{}, nil
}

func (c *mockCluster) ListVolumes(context.Context, *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
	response := &epochvolv1.ListVolumesResponse{}
	c.changeVolumes(func(v *mockVolume) { response.Volumes = append(response.Volumes, proto.CloneOf(v.listing)) })
	return response, nil
}

func (c *mockCluster) ListFailovers(context.Context, *epochvolv1.ListFailoversRequest) (*epochvolv1.ListFailoversResponse, error) {
	response := &epochvolv1.ListFailoversResponse{}
	c.changeVolumes(func(v *mockVolume) {
		if v.report != nil {
			response.Failovers = append(response.Failovers, v.report)
		}
	})
	return response, nil
}

func (c *mockCluster) ListLostWrites(_ context.Context, request *epochvolv1.ListLostWritesRequest) (*epochvolv1.ListLostWritesResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &epochvolv1.ListLostWritesResponse{LostWrites: c.volumes[request.GetName()].unshipped}, nil
}

func (c *mockCluster) ListSnapshots(context.Context, *epochvolv1.ListSnapshotsRequest) (*epochvolv1.ListSnapshotsResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &epochvolv1.ListSnapshotsResponse{Snapshots: c.snapshots}, nil
}

func (c *mockCluster) GetStatus(context.Context, *epochvolv1.GetStatusRequest) (*epochvolv1.GetStatusResponse, error) {
	response := &epochvolv1.GetStatusResponse{}
	for _, region := range c.config.Regions {
		response.Regions = append(response.Regions, &epochvolv1.Region{Name: region, State: "active"})
	}
	return response, nil
}

func (c *mockCluster) listVolumeNames() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Sorted(maps.Keys(c.volumes))
}
