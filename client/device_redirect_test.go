package client

import (
	"context"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

type redirectingBackend struct {
	*nbdtest.Backend
	address string
}

func (b redirectingBackend) OpenExport(_ context.Context, name string, _ nbd.ClientInfo, _ func()) (nbd.Export, error) {
	return nil, nbd.NewRedirectError(name, "mirror", b.address)
}

func TestDeviceFollowsRedirectBeforeControllerNamesNewOwner(t *testing.T) {
	f := startDeviceFixture(t)
	nbdtest.RequireSuccess(t, f.device.Close())
	target, err := nbd.ParseURI(f.owner.uri)
	nbdtest.RequireSuccess(t, err)
	backend := redirectingBackend{nbdtest.NewBackend(), target.Address}
	f.announceOwner(nbdtest.StartServer(t, nbd.ServerOptions{Backend: backend}).GetURI("db"), 1)
	f.device = f.openDevice(t, "db")
	expectOrderedWrites(t, f.submitWrites(3), 3, 1)
}
