package nbd_test

import (
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestResendOptionCarriesWriteNumbers(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	client := f.dialExport(t, "disk", nbd.DialOptions{SessionID: 1, UseWriteNumbers: true, MinResentSequence: 9})
	if actual := f.backend.GetClients()[0].MinResentSequence; actual != 9 {
		t.Errorf("MinResentSequence=%d, expected 9", actual)
	}
	f.volume.SetInterceptor(func(request *nbd.Request) {
		if request.WriteNumber != 5 || request.OldestUnanswered != 3 || string(request.Data) != "data" {
			t.Errorf("the export received %+v, expected WriteNumber=5 OldestUnanswered=3", request)
		}
		f.volume.ExecuteRequest(request)
	})
	write := nbd.Request{Command: nbd.CommandWrite, Length: 4, Data: []byte("data"), WriteNumber: 5, OldestUnanswered: 6}
	nbdtest.RequireError(t, client.ExecuteRequest(t.Context(), &write), nbd.ErrInvalid)
	write.OldestUnanswered = 3
	nbdtest.RequireSuccess(t, client.ExecuteRequest(t.Context(), &write))
}

func TestWriteNumberBeyondTheWindowIsRefused(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	client := f.dialExport(t, "disk", nbd.DialOptions{SessionID: 1, UseWriteNumbers: true})
	for number, expected := range map[uint64]error{2048: nil, 2049: nbd.ErrInvalid} {
		trim := nbd.Request{Command: nbd.CommandTrim, Length: 4096, WriteNumber: number, OldestUnanswered: 1}
		nbdtest.RequireError(t, client.ExecuteRequest(t.Context(), &trim), expected)
	}
}
