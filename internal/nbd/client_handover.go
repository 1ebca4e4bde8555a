package nbd

import (
	"context"
	"net"
)

// NegotiateForKernel performs the handshake on socket without any extension, so that Linux's nbd
// driver can continue with the transmission phase. It reads nothing beyond the handshake, and
// closes socket if ctx ends first.
func NegotiateForKernel(
	ctx context.Context, socket net.Conn, exportName string,
) (sizeBytes uint64, transmissionFlags uint16, _ error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	stopCancellation := context.AfterFunc(ctx, func() { _ = socket.Close() })
	handshake := clientHandshake{stream: socket, uri: URI{ExportName: exportName}}
	err := handshake.beginOptions()
	if err == nil {
		err = handshake.selectExport()
	}
	if !stopCancellation() {
		err = context.Cause(ctx)
	}
	return handshake.info.SizeBytes, handshake.transmissionFlags, err
}
