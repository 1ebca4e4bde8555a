package node

import (
	"context"
	"fmt"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/node/exports"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/security"
)

// backend implements nbd.Backend over package exports.
type backend struct {
	instance   *instance
	handshakes *handshakeQueue
}

func newBackend(i *instance) backend { return backend{i, newHandshakeQueue(i.loop)} }

// callInTurn is callEngine for a handshake of client. If ctx ends before its turn, start is not called.
// Otherwise it waits for reply, since an export that opened afterwards would never be closed.
func (b backend) callInTurn(ctx context.Context, client exports.Client, start func(reply func(error))) error {
	results := make(chan error, 1)
	b.handshakes.postCall(client.Tenant, func() {
		if ctx.Err() != nil {
			results <- fmt.Errorf("%w: wait for earlier handshakes: %w", nbd.ErrUnavailable, context.Cause(ctx))
			return
		}
		start(func(err error) { results <- err })
	})
	select {
	case err := <-results:
		return err
	case <-b.instance.ctx.Done():
		return fmt.Errorf("%w: %w", nbd.ErrUnavailable, errStopping)
	}
}

// authorizeClient restricts a tenant to its own volumes. Without TLS there are no tenants.
func authorizeClient(info nbd.ClientInfo, usesTLS bool) (exports.Client, error) {
	client := exports.Client{Connection: replication.Connection{
		SessionID: info.SessionID, ConnectionNumber: info.ConnectionNumber, MinResentSequence: info.MinResentSequence,
	}}
	client.AttachmentID, client.IsQuery = info.AttachmentID, info.IsQuery
	client.MinExcludingVersion, client.CanAnswerFlushes = info.MinExcludingVersion, info.CanAnswerFlushes
	if !usesTLS {
		return client, nil
	}
	if info.Certificate == nil {
		return client, fmt.Errorf("%w: a client certificate is required", nbd.ErrExportRefused)
	}
	identity, err := security.GetCertificateIdentity(info.Certificate)
	if err != nil {
		return client, fmt.Errorf("%w: %w", nbd.ErrExportRefused, err)
	}
	if identity.Role == security.RoleTenant {
		client.IsRestricted, client.Tenant = true, identity.Name
	} else if identity.Role != security.RoleAdministrator {
		return client, fmt.Errorf("%w: %s is neither a tenant nor an administrator", nbd.ErrExportRefused, identity)
	}
	return client, nil
}

func (b backend) ListExports(ctx context.Context, info nbd.ClientInfo) ([]string, error) {
	client, err := authorizeClient(info, b.instance.network.UsesNBDTLS())
	if err != nil {
		return nil, err
	}
	var names []string
	if err := b.callInTurn(ctx, client, func(reply func(error)) {
		names = b.instance.exports.ListExports(client)
		reply(nil)
	}); err != nil {
		return nil, err
	}
	return names, nil
}

func (b backend) OpenExport(ctx context.Context, name string, info nbd.ClientInfo, disconnect func()) (nbd.Export, error) {
	client, err := authorizeClient(info, b.instance.network.UsesNBDTLS())
	if err != nil {
		return nil, err
	}
	var export *exports.Export
	err = b.callInTurn(ctx, client, func(reply func(error)) {
		b.instance.exports.OpenExport(name, client, disconnect, func(opened *exports.Export, err error) {
			export = opened
			reply(err)
		})
	})
	if err != nil {
		return nil, err
	}
	return export, nil
}
