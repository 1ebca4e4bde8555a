package quorum

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// The entry takes longer than both requestTimeout and the stream's timeout. Like the coordinator, the test retries until it is applied.
func TestSlowEntryIsSentOnce(t *testing.T) {
	c := startTestCluster(t)
	c.stopMembers((c.findLeader() + 1) % len(c.members))
	leaderIndex := c.findLeader()
	c.link.bytesPerSecond.Store(backlogBytes / int64(rafthttp.ConnWriteTimeout/time.Second+2))
	c.link.streamBytes.Store(0)
	database := c.members[leaderIndex].server.Load().KV()
	revision := database.Rev()
	c.waitUntil("the entry is applied", func() bool {
		c.putZeroes(leaderIndex, "large", backlogBytes)
		return database.Rev() > revision
	})
	c.putKey(leaderIndex, "later")
	if sentBytes := c.link.streamBytes.Load(); sentBytes/backlogBytes != 1 {
		t.Errorf("the members sent %d bytes, expected one copy of the entry of %d", sentBytes, backlogBytes)
	}
}

func TestWriteToAPeerThatReadsNothingFails(t *testing.T) {
	c := testCluster{T: t}
	listener := stallTimeoutListener{c.openListener("127.0.0.1:0")}
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	c.checkError(err)
	defer peer.Close()
	connection, err := listener.Accept()
	c.checkError(err)
	defer connection.Close()
	c.checkError(connection.SetDeadline(time.Now().Add(testTimeout)))
	for data := make([]byte, 1<<20); err == nil; {
		_, err = connection.Write(data)
	}
	if !errors.Is(err, syscall.ETIMEDOUT) {
		t.Errorf("the write returned %v, expected %v", err, syscall.ETIMEDOUT)
	}
}
