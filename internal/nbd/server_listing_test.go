package nbd_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

const listedNameCount, listedNameBytes = 20000, 100

type largeListingBackend struct {
	nbd.Backend
	listingCount atomic.Int64
}

func (b *largeListingBackend) ListExports(context.Context, nbd.ClientInfo) ([]string, error) {
	b.listingCount.Add(1)
	return slices.Repeat([]string{strings.Repeat("x", listedNameBytes)}, listedNameCount), nil
}

func TestClientHoldsOneUnreadListing(t *testing.T) {
	backend := &largeListingBackend{}
	options := nbd.ServerOptions{Backend: backend, Limits: nbd.Limits{HandshakeTimeout: time.Hour}}
	f := fixture{Server: nbdtest.StartServer(t, options)}
	first, second := f.dialRaw(t), f.dialRaw(t)
	first.sendFields(encodeOption(3))
	first.expectOptionReply(3, 2)
	second.sendFields(encodeOption(3))
	time.Sleep(300 * time.Millisecond)
	if actual := backend.listingCount.Load(); actual != 1 {
		t.Fatalf("the server holds %d unread listings, expected 1", actual)
	}
	nbdtest.RequireSuccess(t, first.socket.Close())
	second.receiveBytes(listedNameCount * (24 + listedNameBytes))
	second.expectOptionReply(3, 1)
}
