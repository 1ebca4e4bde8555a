package nbd_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

const serverProcessVariable = "EPOCHVOL_TEST_NBD_SERVER"

// startServerProcess repeats the test in a child process, which serves and does not return from this call.
func startServerProcess(t *testing.T, limits nbd.Limits) (fixture, *os.Process) {
	if os.Getenv(serverProcessVariable) != "" {
		_, _ = fmt.Fprintln(os.Stdout, startFixture(t, nbd.ServerOptions{Limits: limits}).Address)
		_, _ = io.Copy(io.Discard, os.Stdin)
		t.SkipNow()
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), serverProcessVariable+"=1")
	_, err := command.StdinPipe()
	nbdtest.RequireSuccess(t, err)
	output, err := command.StdoutPipe()
	nbdtest.RequireSuccess(t, err)
	nbdtest.RequireSuccess(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	server := &nbdtest.Server{}
	_, err = fmt.Fscanln(output, &server.Address)
	nbdtest.RequireSuccess(t, err)
	return fixture{Server: server}, command.Process
}

func TestPauseOfTheServerExpiresNoTimeoutOfItsClients(t *testing.T) {
	t.Parallel()
	const timeout, clientCount = 8 * time.Second, 4
	const writeBytes, readBytes = 512 << 10, 16 << 20
	f, server := startServerProcess(t, nbd.Limits{HandshakeTimeout: timeout, TransferTimeout: timeout})
	var negotiators, writers, readers [clientCount]rawClient
	for index := range clientCount {
		writers[index] = f.dialRawExport(t, "disk")
		writers[index].sendFields(encodeRequest(0, 1, 0, writeBytes))
		readers[index] = f.dialRawExport(t, "disk")
		readers[index].sendFields(encodeRequest(0, 0, 0, readBytes))
		readers[index].expectSimpleReply(0)
		negotiators[index] = f.dialRaw(t)
	}
	nbdtest.RequireSuccess(t, server.Signal(syscall.SIGSTOP))
	time.Sleep(timeout + timeout/4)
	nbdtest.RequireSuccess(t, server.Signal(syscall.SIGCONT))
	for index := range clientCount {
		negotiators[index].sendFields(encodeOption(1, "disk"))
		negotiators[index].receiveBytes(10)
		writers[index].sendFields(make([]byte, writeBytes))
		writers[index].expectSimpleReply(0)
		_, err := io.CopyN(io.Discard, readers[index].socket, readBytes)
		nbdtest.RequireSuccess(t, err)
	}
}
