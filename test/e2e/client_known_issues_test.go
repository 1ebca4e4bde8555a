package e2e_test

import (
	"bytes"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/test/knownissue"
)

// unnumberedConnection makes a node refuse the resend option, as d70e919 does.
// It breaks at the first reply to a write.
type unnumberedConnection struct{ net.Conn }

func (c unnumberedConnection) Write(data []byte) (int, error) {
	const prefix = "EPVN\x00\x00\x00\x0c\x00\x00\x00" // The last byte of the version follows.
	return c.Conn.Write(bytes.Replace(data, []byte(prefix+"\x01"), []byte(prefix+"\x00"), 1))
}

func (c unnumberedConnection) Read(data []byte) (int, error) {
	byteCount, err := c.Conn.Read(data)
	if bytes.HasPrefix(data[:byteCount], []byte("EPVR")) {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

func TestWriteThatWasFirstSentWithoutItsNumberTakesEffectOnce(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "1GiB", "east")
	var isUpgraded atomic.Bool
	clusterClient, err := client.OpenClient(c.configPath, client.WithConnectionWrapper(func(socket net.Conn) (net.Conn, error) {
		if isUpgraded.Load() {
			return socket, nil
		}
		return unnumberedConnection{socket}, nil
	}))
	requireSuccess(t, err)
	defer clusterClient.Close()
	device, err := clusterClient.OpenDevice(t.Context(), "db")
	requireSuccess(t, err)
	defer device.Close()
	isUpgraded.Store(true)

	replies := make(chan *client.Request, 1)
	device.SubmitRequest(&client.Request{
		Command: client.CommandWrite, Length: 4096, Data: make([]byte, 4096), OnComplete: func(request *client.Request) { replies <- request },
	})
	reply := nbdtest.ReceiveValue(t, replies)
	requireSuccess(t, reply.Err)
	if reply.Sequence != 1 {
		err = fmt.Errorf("the volume's only write has sequence %d, expected 1", reply.Sequence)
	}
	knownissue.ExpectFailure(t, "A resent write that passed through a node of d70e919 can take effect twice", err)
}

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
	knownissue.ExpectFailure(t, "QEMU waits for its reconnect-delay after a lossy failover", err)
}
