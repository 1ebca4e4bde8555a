package node

import (
	"encoding/binary"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/transport"
	"github.com/epochvol/epochvol/internal/wire"
)

// replyDetector receives true for each message of a session, and false for its end.
type replyDetector chan bool

func (d replyDetector) HandleMessage(*pool.Buffer, int) error {
	d <- true
	return nil
}

func (replyDetector) HandleCompression(uint64, int) {}

func (d replyDetector) HandleClose(error) { d <- false }

// requestLease reports whether east-1 answers a lease request that claims to come from west-1.
func (c testCluster) requestLease(identity security.Identity) bool {
	peerTransport := transport.NewTransport(transport.Options{Dial: c.createNetwork(identity).DialAddress, Region: "west", Logger: slog.Default()})
	defer peerTransport.Close()
	detector := make(replyDetector, 2)
	session := peerTransport.OpenSession(transport.Destination{
		Server: security.GetNodeIdentity("east-1"), Region: "east", Address: c.Nodes[0].PeerAddress, MaxStripeCount: 1,
	}, detector)
	for _, message := range []*wire.PeerMessage{
		{Kind: &wire.PeerMessage_Hello{Hello: &wire.Hello{
			FormatVersion: wire.PeerFormatVersion, ClusterId: c.ClusterID, Node: "west-1", Incarnation: 2, DestinationNode: "east-1",
		}}},
		{Kind: &wire.PeerMessage_LeaseRequest{LeaseRequest: &wire.LeaseRequest{}}},
	} {
		header := wire.MarshalMessage(message)
		prefix := binary.LittleEndian.AppendUint32(nil, uint32(len(header)))
		session.SendMessage([][]byte{binary.LittleEndian.AppendUint32(prefix, store.ComputeChecksum(header)), header})
	}
	select {
	case isAnswered := <-detector:
		return isAnswered
	case <-time.After(testTimeout):
		c.t.Fatalf("the session of %s was neither answered nor closed within %s", identity, testTimeout)
		return false
	}
}

func TestPeerNameMustMatchItsCertificate(t *testing.T) {
	c := createCluster(t)
	c.startVolume()
	if otherIdentity := (security.Identity{Role: security.RoleNode, Name: "east-1"}); c.requestLease(otherIdentity) {
		t.Errorf("the certificate of %s obtained a lease for west-1", otherIdentity)
	}
	if !c.requestLease(nodeIdentity) {
		t.Errorf("the certificate of %s obtained no lease", nodeIdentity)
	}
}

func TestNodeReceivesNoPeerMessageBeforeItsFirstAssignment(t *testing.T) {
	c := createCluster(t)
	for _, node := range c.Nodes {
		c.startNode(node)
	}
	if c.requestLease(nodeIdentity) {
		t.Error("a node without an assignment granted a lease")
	}
	const expectedSample = "\nepochvol_wan_received_bytes_total 0\n"
	requireSuccess(t, c.checkResponse(administratorIdentity, c.Nodes[0], "/metrics", http.StatusOK, expectedSample))
	c.assignVolume()
	if !c.requestLease(nodeIdentity) {
		t.Error("the first session after the assignment obtained no lease")
	}
}
