package nbd_test

import (
	"sync/atomic"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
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
