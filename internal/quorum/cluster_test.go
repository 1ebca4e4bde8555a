package quorum

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/internal/wire/wireconnect"
	"github.com/epochvol/epochvol/test/loopback"
)

const testTimeout = time.Minute

// clusterSlots bounds the clusters that run at once, whatever the core count. Under the race detector,
// the members of 32 clusters stall their shared process for longer than electionTimeout and peerPollTimeout.
var clusterSlots = make(chan struct{}, 4)

// testCluster runs three members in the test's process.
type testCluster struct {
	*testing.T
	config   *config.Cluster
	operator Operator
	members  [3]*Member
	stops    [3]func()
	link     testLink
}

// newTestCluster starts no member. Each cluster has a loopback address of its own, so that a
// stopped member's ports stay free.
func newTestCluster(t *testing.T) *testCluster {
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	c := &testCluster{T: t, config: &config.Cluster{ClusterID: "test"}, operator: Operator{}}
	host := loopback.ChooseHost()
	directory := t.TempDir()
	for index := range c.members {
		var addresses [2]string
		for position := range addresses {
			listener := c.openListener(host + ":0")
			defer listener.Close()
			addresses[position] = listener.Addr().String()
		}
		name := fmt.Sprintf("controller-%d", index)
		c.config.Controllers = append(c.config.Controllers, config.Controller{
			Name: name, Region: name, APIAddress: addresses[0], QuorumAddress: addresses[1], DataDirectory: filepath.Join(directory, name),
		})
		c.operator[name] = newTestClient(addresses[0])
	}
	t.Cleanup(func() { c.stopMembers(0, 1, 2) })
	return c
}

func newTestClient(address string) wireconnect.QuorumServiceClient {
	return wireconnect.NewQuorumServiceClient(&http.Client{Transport: &http.Transport{}}, "http://"+address)
}

func startTestCluster(t *testing.T) *testCluster {
	c := newTestCluster(t)
	c.startMembers(true, 0, 1, 2)
	c.waitUntilReady(0, 1, 2)
	// Until then a member answers "unavailable" instead of the result that a test expects.
	for _, member := range c.members {
		c.waitUntil("a peer has confirmed the member's records", func() bool {
			server := member.server.Load()
			return server != nil && server.isVerified()
		})
	}
	return c
}

func (c *testCluster) checkError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *testCluster) openListener(address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	c.checkError(err)
	return listener
}

func (c *testCluster) startMembers(bootstrap bool, indexes ...int) {
	for _, index := range indexes {
		controller := c.config.Controllers[index]
		member, err := NewMember(Options{
			Cluster: c.config, Name: controller.Name, Bootstrap: bootstrap,
			NewPeerClient: func(peer *wire.ControllerAddress) wireconnect.QuorumServiceClient {
				return cmp.Or(c.operator[peer.Name], newTestClient(peer.ApiAddress))
			},
			Listener: linkListener{c.openListener(controller.QuorumAddress), &c.link},
			Logger:   slog.New(slog.NewTextHandler(c.Output(), nil)).With("name", controller.Name), Registerer: prometheus.NewRegistry(),
		})
		c.checkError(err)
		_, handler := wireconnect.NewQuorumServiceHandler(member)
		server, apiListener := &http.Server{Handler: handler}, c.openListener(controller.APIAddress)
		ctx, cancel := context.WithCancel(context.Background())
		var workers sync.WaitGroup
		workers.Go(func() { _ = server.Serve(apiListener) })
		workers.Go(func() {
			defer server.Close()
			if err := member.RunMember(ctx); err != nil {
				c.Errorf("run %s: %v", controller.Name, err)
			}
		})
		c.members[index], c.stops[index] = member, func() {
			cancel()
			workers.Wait()
		}
	}
}

func (c *testCluster) stopMembers(indexes ...int) {
	var workers sync.WaitGroup
	for _, index := range indexes {
		if c.stops[index] != nil {
			workers.Go(c.stops[index])
		}
		c.members[index], c.stops[index] = nil, nil
	}
	workers.Wait()
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (c *testCluster) waitUntilReady(indexes ...int) {
	c.Helper()
	for _, index := range indexes {
		c.waitUntil(fmt.Sprintf("member %d is ready", index), func() bool { return c.members[index].CheckReady() == nil })
	}
}

// checkStaysStopped fails if a member starts its etcd server within the longest delay of decideJoin.
func (c *testCluster) checkStaysStopped(indexes ...int) {
	c.Helper()
	for deadline := time.Now().Add(shorterLogDelay + time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		for _, index := range indexes {
			if c.members[index].server.Load() != nil {
				c.Fatalf("member %d started, expected it to wait", index)
			}
		}
	}
}

func (c *testCluster) findLeader() (leaderIndex int) {
	c.waitUntil("a member is the leader", func() bool {
		leaderIndex = slices.IndexFunc(c.members[:], func(member *Member) bool { return member != nil && IsLeader(member.GetState()) })
		return leaderIndex >= 0
	})
	return leaderIndex
}

func (c *testCluster) getMemberID(index int) uint64 {
	return c.members[index].GetState().Raft.GetMemberId()
}

func (c *testCluster) putKey(index int, key string) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), testTimeout)
	defer cancel()
	c.waitUntil("the put of "+key+" commits", func() bool {
		return c.members[index].CommitTransactions(ctx, []Transaction{{Changes: []Change{{Key: schemaPrefix + key, Value: []byte(key)}}}})[0].IsCommitted
	})
}

func (c *testCluster) putBacklog(index int, key string) Outcome {
	ctx, cancel := context.WithTimeout(c.Context(), testTimeout)
	defer cancel()
	return c.members[index].CommitTransactions(ctx, []Transaction{{Changes: []Change{{Key: schemaPrefix + key, Value: make([]byte, backlogBytes)}}}})[0]
}

func (c *testCluster) readSnapshot(index int) (snapshot Update) {
	ctx, cancel := context.WithTimeout(c.Context(), testTimeout)
	defer cancel()
	c.members[index].WatchRecords(ctx, func(update Update) {
		if !snapshot.IsSnapshot {
			snapshot = update
		}
		cancel()
	})
	return snapshot
}

func (c *testCluster) checkKeys(index int, expectedKeys ...string) {
	c.Helper()
	var keys []string
	for _, event := range c.readSnapshot(index).Events {
		keys = append(keys, strings.TrimPrefix(event.Key, schemaPrefix))
	}
	if !slices.Equal(keys, expectedKeys) {
		c.Fatalf("member %d has keys %v, expected %v", index, keys, expectedKeys)
	}
}

func (c *testCluster) wipeDirectory(index int) {
	c.checkError(os.RemoveAll(c.config.Controllers[index].DataDirectory))
}

// backUpDirectory restarts the member, and returns a function that restores its directory.
func (c *testCluster) backUpDirectory(index int) func() {
	directory := c.config.Controllers[index].DataDirectory
	c.stopMembers(index)
	c.checkError(os.CopyFS(directory+".backup", os.DirFS(directory)))
	c.startMembers(false, index)
	c.waitUntilReady(index)
	return func() {
		c.wipeDirectory(index)
		c.checkError(os.Rename(directory+".backup", directory))
	}
}

// waitUntilObserved waits until observerIndex has seen the present applied index of the member at index.
func (c *testCluster) waitUntilObserved(observerIndex, index int) {
	raft := c.members[index].GetState().Raft
	c.waitUntil("the applied index is observed", func() bool {
		return c.members[observerIndex].GetState().ObservedIndexes[raft.MemberId] >= raft.AppliedIndex
	})
}
