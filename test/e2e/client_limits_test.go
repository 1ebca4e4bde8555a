package e2e_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
)

const (
	nbdOptionStartTLS   = uint32(5)
	nbdOptionReplyBytes = 20
	nbdCommandRead      = uint16(0)
	nbdMaxPayloadBytes  = uint32(32 << 20)
)

// exchangeBytes sends fields, and then reads and discards replyBytes.
func exchangeBytes(t *testing.T, socket net.Conn, replyBytes int64, fields ...any) {
	t.Helper()
	_, err := socket.Write(encodeFields(t, fields...))
	requireSuccess(t, err)
	_, err = io.CopyN(io.Discard, socket, replyBytes)
	requireSuccess(t, err)
}

func expectClose(t *testing.T, description string, socket net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, socket); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the server kept %s open", description)
	}
}

func TestBadClientsUnderAMemoryCapDoNotDisturbAnotherTenant(t *testing.T) {
	const connectionCount = 48
	requirePrograms(t, "prlimit")
	c := startCluster(t, "--tls", "--nodes-per-region", "1")
	badTLSConfig, goodTLSConfig := loadClientTLSConfig(t, c.createTenant("bad")), loadClientTLSConfig(t, c.createTenant("good"))
	node := c.config.Nodes[0]
	// The requests below announce 13.5 GiB. The node has default settings, and crashes if it maps more than 1 GiB.
	c.terminateProcess(node.Name)
	// The cap counts mappings, and a binary that links libc maps an unused stack of 8 MiB for each thread by default.
	executeProgram([]string{"GOMEMLIMIT="}, "prlimit", "--data=1073741824", "--stack=262144", binaryPath, "local", "start", "--dir", c.directory, node.Name).requireOutput(t)
	c.waitForVolumes("a second epoch", func(v *volume) bool { return v.GetEpoch() == 2 && v.GetIsServing() })
	var sockets []net.Conn
	closeSockets := func() {
		for _, socket := range sockets {
			socket.Close()
		}
	}
	defer closeSockets()
	dialSocket := func(address string) net.Conn {
		socket, err := net.Dial("tcp", address)
		requireSuccess(t, err)
		requireSuccess(t, socket.SetDeadline(time.Now().Add(defaultTimeout)))
		sockets = append(sockets, socket)
		return socket
	}
	openExport := func() net.Conn {
		socket := dialSocket(node.NBDAddress)
		exchangeBytes(t, socket, nbdGreetingBytes+nbdOptionReplyBytes, nbdClientFlags, []byte("IHAVEOPT"), nbdOptionStartTLS, uint32(0))
		socket = tls.Client(socket, badTLSConfig)
		exchangeBytes(t, socket, nbdExportInfoBytes, []byte("IHAVEOPT"), nbdOptionExportName, uint32(len("bad-db")), []byte("bad-db"))
		return socket
	}
	sendRequest := func(socket net.Conn, magic uint32, command uint16, length uint32) {
		exchangeBytes(t, socket, 0, magic, uint16(0), command, uint64(1), uint64(0), length)
	}

	var silentSockets []net.Conn
	for _, address := range []string{node.NBDAddress, node.PeerAddress, node.ControlAddress} {
		for range connectionCount {
			silentSockets = append(silentSockets, dialSocket(address))
		}
		socket := dialSocket(address)
		exchangeBytes(t, socket, 0, buildExtent(1))
		expectClose(t, "a connection that sent random bytes to "+address, socket)
	}
	socket := openExport()
	sendRequest(socket, nbdRequestMagic+1, nbdCommandWrite, 512)
	expectClose(t, "a connection with a wrong magic number", socket)
	socket = dialSocket(node.NBDAddress)
	exchangeBytes(t, socket, 0, nbdClientFlags, []byte("IHAVEOPT"), nbdOptionExportName, ^uint32(0))
	expectClose(t, "a connection with an option of 4 GiB", socket)
	for range 4 {
		sendRequest(openExport(), nbdRequestMagic, nbdCommandWrite, ^uint32(0))
	}
	for range connectionCount {
		// One client never reads its replies, and the other never finishes its write.
		reader, writer := openExport(), openExport()
		for range 8 {
			sendRequest(reader, nbdRequestMagic, nbdCommandRead, nbdMaxPayloadBytes)
		}
		sendRequest(writer, nbdRequestMagic, nbdCommandWrite, nbdMaxPayloadBytes)
		exchangeBytes(t, writer, 0, buildExtent(1))
	}

	good, err := nbd.DialExport(t.Context(), c.getURI("good-db"), nbd.DialOptions{TLSConfig: goodTLSConfig})
	requireSuccess(t, err)
	defer good.Close()
	// The large request needs the memory that all clients share.
	expected := bytes.Repeat(buildExtent(2), 512)
	actual := make([]byte, len(expected))
	requireSuccess(t, good.WriteData(t.Context(), expected, 512<<20))
	requireSuccess(t, good.ReadData(t.Context(), actual, 512<<20))
	if !bytes.Equal(actual, expected) {
		t.Error("the other tenant read wrong data")
	}
	writer := c.startAppendWriter(good.WriteData)
	for _, socket := range silentSockets {
		expectClose(t, "a silent connection to "+socket.RemoteAddr().String(), socket)
	}
	writer.waitForProgress()
	closeSockets()
	c.waitForResponse(node.Name, "/metrics", http.StatusOK, "\nepochvol_nbd_connections 1\n")
	writer.waitForProgress()
	c.expectVolumes("no further epoch", func(v *volume) bool { return v.GetEpoch() == 2 })
	if v := c.getVolume("bad-db"); v.GetLastSequence() != 0 {
		t.Errorf("volume is {%v}, expected no incomplete write to have a sequence", v)
	}
}
