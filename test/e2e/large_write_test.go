package e2e_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
)

// startRandomWrite returns a function that waits for the write's reply and then reads its data.
func (c *testCluster) startRandomWrite(name string, byteCount int) (checkWrite func()) {
	device, err := c.openClient().OpenDevice(c.t.Context(), name)
	requireSuccess(c.t, err)
	data, result := make([]byte, byteCount), make(chan error, 1)
	rand.Read(data)
	go func() {
		_, err := device.WriteAt(data, 0)
		result <- err
	}()
	return func() {
		requireSuccess(c.t, <-result)
		actual := make([]byte, byteCount)
		_, err := device.ReadAt(actual, 0)
		if requireSuccess(c.t, err); !bytes.Equal(actual, data) {
			c.t.Errorf("volume %s lacks its write of %d bytes", name, byteCount)
		}
	}
}

func (c *testCluster) setEastBandwidth(bandwidth string) {
	c.runLocal("link", "east", "west", "--bandwidth", bandwidth)
	c.runLocal("link", "east", "north", "--bandwidth", bandwidth)
}

// startSlowLargeWrite gives the volume db a second write, which needs over 30 s to reach another region.
func (c *testCluster) startSlowLargeWrite() (checkWrite func()) {
	c.startRandomWrite("db", blockBytes)()
	c.setEastBandwidth("1MB")
	checkWrite = c.startRandomWrite("db", blockio.MaxPayloadBytes)
	c.waitForMetric(c.getVolume("db").GetNode(), "epochvol_written_blocks_total", blockio.MaxPayloadBytes/blockBytes)
	return checkWrite
}

func (c *testCluster) waitForMetric(nodeName, series string, minValue float64) {
	waitUntil(c.t, series, func() error {
		if value := c.readMetric(nodeName, series); value < minValue {
			return fmt.Errorf("value=%g, expected at least %g", value, minValue)
		}
		return nil
	})
}

func TestMirrorTakesOverWithoutAnUnconfirmedLargeWrite(t *testing.T) {
	c := startCluster(t)
	c.createVolume("db", "1GiB", "east", "--standby", "west")
	before := c.waitForVolume("db", "a complete mirror", (*volume).GetIsMirrorComplete)
	checkWrite := c.startSlowLargeWrite()
	c.waitForMetric(before.GetMirrorNode(), "epochvol_mirror_tail_bytes", blockio.MaxPayloadBytes)
	c.runLocal("kill", before.GetNode())
	killTime := time.Now()
	after := c.waitForVolume("db", "its mirror as the owner", func(v *volume) bool {
		return v.GetNode() == before.GetMirrorNode() && v.GetIsServing()
	})
	reportDuration(t, "takeover behind a large write", time.Since(killTime), 6*time.Second)
	if after.GetConfirmedSequence() != 1 || after.GetGeneration() != 1 {
		t.Errorf("the volume is {%v}, expected that it serves generation 1 before the write's confirmation", after)
	}
	c.setEastBandwidth("100MB")
	checkWrite() // The device resends it.
	c.runLocal("start", before.GetNode())
	c.waitForCompleteMirrors()
	c.verifyVolumes()
}

func TestWriteDoesNotWaitForAMuchLargerOneOfAnotherVolume(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "1GiB", "east", "--standby", "west")
	c.createVolume("other", "1GiB", "east", "--standby", "west")
	checkWrite := c.startSlowLargeWrite()
	c.startRandomWrite("other", 3*mebibyte)()
	if sequence := c.getVolume("db").GetConfirmedSequence(); sequence != 1 {
		t.Errorf("confirmedSequence=%d, expected that the large write is still in transfer", sequence)
	}
	c.setEastBandwidth("100MB")
	checkWrite()
}
