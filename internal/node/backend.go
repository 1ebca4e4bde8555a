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
type backend struct{ instance *instance }

// authorizeClient restricts a tenant to its own volumes. Without TLS there are no tenants.
func authorizeClient(info nbd.ClientInfo, usesTLS bool) (exports.Client, error) {
	client := exports.Client{Connection: replication.Connection{
		SessionID: info.SessionID, ConnectionNumber: info.ConnectionNumber, MinResentSequence: info.MinResentSequence,
	}}
	client.AttachmentID, client.IsQuery = info.AttachmentID, info.IsQuery
	client.MinExcludingVersion = info.MinExcludingVersion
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
	return callEngine(ctx, b.instance, func(reply func([]string)) { reply(b.instance.exports.ListExports(client)) })
}

func (b backend) OpenExport(ctx context.Context, name string, info nbd.ClientInfo, disconnect func()) (nbd.Export, error) {
	client, err := authorizeClient(info, b.instance.network.UsesNBDTLS())
	if err != nil {
		return nil, err
	}
	// It waits even if ctx ends, since an export that opened afterwards would never be closed. The engine bounds the wait.
	var export *exports.Export
	openErr, err := callEngine(context.WithoutCancel(ctx), b.instance, func(reply func(error)) {
		b.instance.exports.OpenExport(name, client, disconnect, func(opened *exports.Export, err error) {
			export = opened
			reply(err)
		})
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", nbd.ErrUnavailable, err)
	}
	if openErr != nil {
		return nil, openErr
	}
	return export, nil
}
