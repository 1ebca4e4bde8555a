package quorum

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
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
		return c.putBacklog(leaderIndex, "large").Revision > revision
	})
	c.putKey(leaderIndex, "later")
	if sentBytes := c.link.streamBytes.Load(); sentBytes/backlogBytes != 1 {
		t.Errorf("the members sent %d bytes, expected one copy of the entry of %d", sentBytes, backlogBytes)
	}
}

func TestHalfOpenStreamsAreReplaced(t *testing.T) {
	c := startTestCluster(t)
	c.checkError(c.putBacklog(c.findLeader(), "earlier").Err)
	for index := range c.members {
		c.checkKeys(index, "earlier")
	}
	c.stopMembers((c.findLeader() + 1) % len(c.members))
	c.link.generation.Add(1)
	c.putKey(c.findLeader(), "later")
}

func TestHalfOpenStreamsToBothFollowersAreReplaced(t *testing.T) {
	c := startTestCluster(t)
	c.checkError(c.putBacklog(c.findLeader(), "earlier").Err)
	for index := range c.members {
		c.checkKeys(index, "earlier")
	}
	c.link.generation.Add(1)
	c.putKey(c.findLeader(), "later")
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

func TestRequestBodyFailsWhenItStallsButNotWhileItIsSlow(t *testing.T) {
	const timeout, byteCount = 2 * time.Second, 30
	c := testCluster{T: t}
	receivedCounts := make(chan int64, 1)
	server := httptest.NewServer(limitBodyStalls(func(_ http.ResponseWriter, request *http.Request) {
		count, _ := io.Copy(io.Discard, request.Body)
		receivedCounts <- count
	}, timeout))
	defer server.Close()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	c.checkError(err)
	defer connection.Close()
	_, err = io.WriteString(connection, "POST / HTTP/1.1\r\nHost: test\r\nContent-Length: 1000\r\n\r\n")
	for index := 0; index < byteCount && err == nil; index++ {
		time.Sleep(2 * timeout / byteCount)
		_, err = connection.Write([]byte{0})
	}
	c.checkError(err)
	c.waitUntil("the read has failed", func() bool { return len(receivedCounts) > 0 })
	if count := <-receivedCounts; count != byteCount {
		t.Errorf("received %d bytes, expected %d", count, byteCount)
	}
}
