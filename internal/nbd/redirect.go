package nbd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
)

// A redirect is NBD_REP_ERR_UNKNOWN with the text of ErrUnknownExport and then redirectFormat, so
// that other clients print it. The text is a wire format: DialOwner ignores any other.
const redirectFormat = ": %q is served in this region by node %s at %s"

// NewRedirectError returns the refusal that sends a client to the node that serves exportName.
func NewRedirectError(exportName, nodeName, address string) error {
	return fmt.Errorf("%w"+redirectFormat, ErrUnknownExport, exportName, nodeName, address)
}

// DialOwner is DialExport for the node called nodeName, and follows at most one redirect. That
// changes neither the export's name nor the use of TLS. getTLSConfig replaces options.TLSConfig.
func DialOwner(
	ctx context.Context, uri, nodeName string, getTLSConfig func(nodeName string) *tls.Config,
	options DialOptions,
) (*Client, error) {
	options.TLSConfig = getTLSConfig(nodeName)
	client, dialErr := DialExport(ctx, uri, options)
	refusal, isRefused := errors.AsType[*HandshakeError](dialErr)
	if !isRefused {
		return client, dialErr
	}
	target, err := ParseURI(uri)
	if err != nil {
		return nil, err
	}
	text := strings.TrimPrefix(refusal.Message, ErrUnknownExport.Error())
	if _, err := fmt.Sscanf(text, redirectFormat, new(string), &nodeName, &target.Address); err != nil {
		return nil, dialErr
	}
	options.TLSConfig = getTLSConfig(nodeName)
	return DialExport(ctx, target.String(), options)
}
