package nbd_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/test/knownissue"
)

type testLease struct {
	isValid    atomic.Bool
	checkCount atomic.Int64
}

func (l *testLease) IsValid() bool {
	l.checkCount.Add(1)
	return l.isValid.Load()
}

func TestAcknowledgementIsSentOnlyUnderItsLease(t *testing.T) {
	for _, isRenewed := range []bool{true, false} {
		f, lease := startFixture(t, nbd.ServerOptions{}), &testLease{}
		held, client := f.volume.HoldRequests(), f.dialRawExport(t, "disk")
		client.sendFields(encodeRequest(0, 1, 0, 512), make([]byte, 512))
		write := nbdtest.ReceiveValue(t, held)
		write.Lease = lease
		write.CompleteRequest(nil)
		nbdtest.WaitUntil(t, "the reply waited for its lease", func() bool { return lease.checkCount.Load() > 1 })
		if isRenewed {
			lease.isValid.Store(true)
			client.expectSimpleReply(0)
		} else {
			f.backend.DisconnectClients()
			client.expectClose()
		}
	}
}

// expiringLease is valid only at its first check, as if the process were paused just after that.
type expiringLease struct{ isExpired atomic.Bool }

func (l *expiringLease) IsValid() bool { return !l.isExpired.Swap(true) }

func TestNoAcknowledgementFollowsAPauseAfterTheLastLeaseCheck(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	held, client := f.volume.HoldRequests(), f.dialRawExport(t, "disk")
	client.sendFields(encodeRequest(0, 4, 0, 512))
	trim := nbdtest.ReceiveValue(t, held)
	trim.Lease = &expiringLease{}
	trim.CompleteRequest(nil)
	var err error
	if byteCount, _ := client.socket.Read(make([]byte, 1)); byteCount > 0 {
		err = errors.New("the reply was sent after its lease had expired")
	}
	knownissue.ExpectFailure(t, "A paused owner can send a late acknowledgement", err,
		"the reply was sent after its lease had expired")
}
