package e2e_test

import (
	"slices"
	"testing"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/loadgen"
)

var shortBenchArguments = []string{
	"bench", "--prefix", "db", "--volumes", "1", "--size", "1GiB", "--working-set", "2MiB",
	"--rate", "200", "--warmup", "0s", "--duration", "200ms",
}

// suspendAttachment leaves db-1 attached as a killed process does, and returns the attachment's ID.
func (c *testCluster) suspendAttachment(data []byte) uint64 {
	device, err := c.openClient().AttachDevice(c.t.Context(), "db-1", client.AttachOptions{})
	requireSuccess(c.t, err)
	_, err = device.WriteAt(data, 0)
	requireSuccess(c.t, err)
	device.SuspendAttachment()
	return device.GetAttachmentID()
}

func TestBenchKeepsTheAttachmentOfAVolumeThatItRefuses(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db-1", "1GiB", "east")
	resumedID := c.suspendAttachment([]byte("another program's data"))
	c.tryCommand(shortBenchArguments...).expectError(t, "volume db-1 holds data that no benchmark wrote")
	options := client.AttachOptions{IsResuming: true, ResumedID: resumedID}
	device, err := c.openClient().AttachDevice(t.Context(), "db-1", options)
	requireSuccess(t, err)
	requireSuccess(t, device.Close())
}

func TestBenchReplacesTheAttachmentOfAKilledRun(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db-1", "1GiB", "east")
	for _, flag := range []string{"--direct=false", "--direct", "--connections=2"} {
		c.suspendAttachment(make([]byte, 512))
		c.runCommand(slices.Concat(shortBenchArguments, []string{flag})...)
		c.expectAttachmentCount("db-1", 0)
	}
}

func TestBenchSucceedsIfNoControllerAnswersItsRelease(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	sets := buildVolumeSets("east", "west", 2, 50)
	for index := range sets {
		sets[index].IsAttached = true
	}
	load, err := loadgen.StartRun(t.Context(), loadgen.Options{Cluster: c.config, Sets: sets, Keep: true})
	requireSuccess(t, err)
	c.runLocal("kill", "east-controller", "west-controller", "north-controller")
	_, err = load.StopLoad(t.Context())
	requireSuccess(t, err)
	requireSuccess(t, load.Close())
}
