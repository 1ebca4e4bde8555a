package e2e_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/test/knownissue"
)

func TestQemuFailsAtOnceAfterLossyFailover(t *testing.T) {
	requirePrograms(t, "qemu-io")
	const reconnectDelay = 5 * time.Second
	c := startCluster(t, "--nodes-per-region", "1", "--region-timeout", shortRegionTimeout)
	c.createVolume("db", "1GiB", "east")
	c.waitUntilProtected()
	host := c.startHost()
	uri := host.addAttachment("db")
	qemu := startInteractiveProgram(t, "qemu-io")
	qemu.readThrough(qemuIOPrompt)
	qemu.runQemuIOCommand(fmt.Sprintf("open -o driver=raw,file.reconnect-delay=%.0f %s", reconnectDelay.Seconds(), uri))
	qemu.runQemuIOCommand("write -q 0 4k")
	c.runLocal("kill", "east")
	host.waitForState("db", "serving", "db@2")

	startTime := time.Now()
	_, err := fmt.Fprintln(qemu.stdin, "read 0 4k")
	requireSuccess(t, err)
	qemu.readThrough("read failed")
	if duration := time.Since(startTime); duration >= reconnectDelay {
		err = fmt.Errorf("the read failed after %s, although the first reconnection was refused", duration)
	}
	knownissue.ExpectFailure(t, "QEMU waits for its reconnect-delay after a lossy failover", err,
		"the read failed after")
}

func TestExclusiveAttachmentWaitsForWritesBeforeDisconnection(t *testing.T) {
	const writeCount = 300 // They take a minute, so the attachment comes first on a busy machine too.
	c := startCluster(t, "--nodes-per-region", "1")
	nbdtest.SendZeroesAndDisconnect(t, c.createVolume("db", "1GiB", "east", "--max-iops", "5"), writeCount)
	device, err := c.openClient().AttachDevice(t.Context(), "db", client.AttachOptions{})
	requireSuccess(t, err)
	defer device.Close()
	completed := make(chan *client.Request, 1)
	device.SubmitRequest(&client.Request{
		Command: client.CommandWriteZeroes, Length: 1, OnComplete: func(request *client.Request) { completed <- request },
	})
	successor := <-completed
	requireSuccess(t, successor.Err)
	if successor.Sequence <= writeCount {
		t.Errorf("the attachment's write has sequence %d, expected more than %d", successor.Sequence, writeCount)
	}
}
