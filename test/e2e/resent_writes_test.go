package e2e_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
)

// versionWriter writes the versions 1, 2, 3, ... to one block, with many writes in flight.
// If each takes effect once, version N has sequence N.
type versionWriter struct {
	cluster           *testCluster
	connection        *nbd.Client
	usesFUA           atomic.Bool
	acknowledgedCount atomic.Uint64
}

// writeVersions returns once the connection has ended and every write has completed.
func (w *versionWriter) writeVersions() {
	slots := make(chan struct{}, 64)
	handleReply := func(request *nbd.Request) {
		if request.Err == nil {
			w.acknowledgedCount.Add(1)
		}
		<-slots
	}
	for version := uint64(1); w.connection.GetError() == nil; version++ {
		slots <- struct{}{}
		data := make([]byte, 4096)
		binary.LittleEndian.PutUint64(data, version)
		w.connection.SubmitRequest(&nbd.Request{
			Command: nbd.CommandWrite, IsFUA: w.usesFUA.Load(), Length: 4096, Data: data, OnComplete: handleReply,
		})
		time.Sleep(time.Millisecond)
	}
	<-w.connection.GetClosedChannel()
}

func (w *versionWriter) waitForProgress() {
	w.cluster.t.Helper()
	expectedCount := w.acknowledgedCount.Load() + 200
	waitUntil(w.cluster.t, "the writer makes progress", func() error {
		if count := w.acknowledgedCount.Load(); count < expectedCount {
			return fmt.Errorf("%d writes are acknowledged, expected %d", count, expectedCount)
		}
		return nil
	})
}

func readBlockVersion(ctx context.Context, connection *nbd.Client) (uint64, error) {
	data := make([]byte, 8)
	err := connection.ReadData(ctx, data, 0)
	return binary.LittleEndian.Uint64(data), err
}

// checkVersionsIncrease reads the block until the connection ends.
func checkVersionsIncrease(t *testing.T, connection *nbd.Client) {
	for previous := uint64(0); ; {
		version, err := readBlockVersion(t.Context(), connection)
		if err != nil {
			return
		}
		if version < previous {
			t.Errorf("a read returned version %d after version %d", version, previous)
		}
		previous = version
	}
}

func TestWritesThatAttachResendsTakeEffectOnce(t *testing.T) {
	c := startCluster(t)
	attached := c.createAttachment("--mode", "sync")
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	writer, reader := &versionWriter{cluster: c, connection: c.dialExport(attached.uri)}, c.dialExport(attached.uri)
	// A FUA write is in the log for one round trip between regions before it is answered.
	writer.usesFUA.Store(true)
	clients.Go(writer.writeVersions)
	clients.Go(func() { checkVersionsIncrease(t, reader) })

	for _, changeOwner := range []func(owner string){
		func(owner string) { c.runLocal("kill", owner); c.runLocal("start", owner) },
		func(owner string) { c.runLocal("wipe", owner); c.runLocal("start", owner) },
		func(string) { c.runCommand("volume", "switchover", "attached") },
	} {
		c.waitUntilRedundant()
		writer.waitForProgress()
		before := c.getVolume("attached")
		changeOwner(before.GetNode())
		c.waitForVolume("attached", "a new epoch", func(v *volume) bool { return v.GetEpoch() > before.GetEpoch() })
		writer.waitForProgress()
	}

	c.waitUntilRedundant()
	writer.usesFUA.Store(false)
	writer.waitForProgress()
	region := c.getVolume("attached").GetRegion()
	c.runLocal("partition", region)
	attachList := decodeJSON[lostWriteList](t, attached.readLine())
	clients.Wait()
	c.runLocal("heal")
	c.waitUntilActive(region)

	survivingVersion, err := readBlockVersion(t.Context(), c.dialExport(c.getURI("attached")))
	requireSuccess(t, err)
	if fork := c.getFailover("attached").GetLastSurvivingSequence(); fork != survivingVersion {
		t.Fatalf("the %d surviving writes have taken %d sequences", survivingVersion, fork)
	}
	lostCount := int(writer.acknowledgedCount.Load()) - int(survivingVersion)
	report := runJSON[lostWriteList](c, "failover", "show", "attached")
	for name, list := range map[string][]lostWriteEntry{"attach": attachList.LostWrites, "the report": report.LostWrites} {
		if len(list) < max(lostCount, 1) {
			t.Errorf("%s lists %d lost writes, expected at least %d and 1", name, len(list), lostCount)
		} else if list[0].Sequence != survivingVersion+1 {
			t.Errorf("%s lists writes from sequence %d on, expected %d", name, list[0].Sequence, survivingVersion+1)
		}
	}
}
