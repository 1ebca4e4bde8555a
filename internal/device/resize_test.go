package device

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// The call returns without a wait, as after a refusal by the driver.
func TestLastReplyIsSentOnceAndSocketStaysNonBlocking(t *testing.T) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	nbdtest.RequireSuccess(t, err)
	reply := LastReply{Socket: os.NewFile(uintptr(descriptors[0]), "server"), Content: make([]byte, 16+4096)}
	defer reply.Socket.Close()
	defer unix.Close(descriptors[1])
	receivedBytes := 0
	nbdtest.RequireSuccess(t, runWithLastReply(func() error { return nil }, reply, func() {
		receivedBytes, _ = unix.Read(descriptors[1], make([]byte, 2*maxLastReplyBytes))
	}))
	flags, err := unix.FcntlInt(uintptr(descriptors[0]), unix.F_GETFL, 0)
	if receivedBytes != len(reply.Content) || err != nil || flags&unix.O_NONBLOCK == 0 {
		t.Errorf("receivedBytes=%d flags=%#x err=%v, expected %d bytes and O_NONBLOCK", receivedBytes, flags, err, len(reply.Content))
	}
}
