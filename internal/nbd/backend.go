package nbd

import (
	"context"
	"crypto/x509"

	"github.com/epochvol/epochvol/internal/blockio"
)

// The requests that the protocol carries are those of package blockio.
type (
	// Request is blockio.Request.
	Request = blockio.Request
	// Command is blockio.Command.
	Command = blockio.Command
	// Extent is blockio.Extent.
	Extent = blockio.Extent
	// Base is blockio.Base.
	Base = blockio.Base
	// Bitmap is blockio.Bitmap.
	Bitmap = blockio.Bitmap
)

// The limit and the commands of a Request.
const (
	MaxPayloadBytes    = blockio.MaxPayloadBytes
	CommandRead        = blockio.CommandRead
	CommandWrite       = blockio.CommandWrite
	CommandFlush       = blockio.CommandFlush
	CommandTrim        = blockio.CommandTrim
	CommandWriteZeroes = blockio.CommandWriteZeroes
	CommandBlockStatus = blockio.CommandBlockStatus
)

// The errors of a Request and of Backend.OpenExport.
var (
	ErrNoSpace        = blockio.ErrNoSpace
	ErrInvalid        = blockio.ErrInvalid
	ErrNotPermitted   = blockio.ErrNotPermitted
	ErrDisconnected   = blockio.ErrDisconnected
	ErrUnknownExport  = blockio.ErrUnknownExport
	ErrExportRefused  = blockio.ErrExportRefused
	ErrUnavailable    = blockio.ErrUnavailable
	ErrOutcomeUnknown = blockio.ErrOutcomeUnknown
)

// ClientInfo describes the peer of one connection.
type ClientInfo struct {
	// Certificate is the verified TLS client certificate, or nil without TLS.
	Certificate *x509.Certificate
	// SessionID and ConnectionNumber come from the private session option, and are 0 without it.
	// A connection replaces every connection with the same SessionID and a lower ConnectionNumber.
	SessionID, ConnectionNumber uint64
	// MinResentSequence comes from the private resend option. No earlier attempt of a write that
	// the connection resends has a lower sequence. It is 0 if the connection resends no write.
	MinResentSequence uint64
	// AttachmentID comes from the private attachment option, and is 0 without it.
	AttachmentID uint64
	// MinExcludingVersion comes from the private exclusion option, and is 0 without it. An exclusive
	// attachment of at least that version excludes the client, even after its release.
	MinExcludingVersion uint64
	// CanAnswerFlushes means that the client has sent the private flush option.
	CanAnswerFlushes bool
	// IsQuery means NBD_OPT_INFO: the export gets no request.
	IsQuery bool
}

// ExportInfo describes an export to a client.
type ExportInfo struct {
	SizeBytes  uint64
	IsReadOnly bool
	// PermitsRecycling is the export's promise to the server that it does not use a Request after
	// completing it, nor its Data without a reference to its Buffer. Clients do not receive it.
	PermitsRecycling bool
	// IsSlow means that a limit can delay one request for over a second. Clients do not receive it.
	IsSlow bool
	// Epoch changes whenever another server may have served the volume. Clients do not receive it.
	Epoch uint64
	// Tenant and Volume name the accounts that the server charges. Clients do not receive them.
	// While the export is open, only Tenant may change, and SizeBytes may grow.
	Tenant, Volume string
}

// Backend provides the exports of a Server. Its methods may block, and are called concurrently.
type Backend interface {
	ListExports(ctx context.Context, client ClientInfo) ([]string, error)
	// OpenExport serves NBD_OPT_INFO, NBD_OPT_GO and NBD_OPT_EXPORT_NAME. The export may call
	// disconnect at any time, on any goroutine; it does not block. The server then sends the
	// replies that are already complete and closes the connection.
	OpenExport(ctx context.Context, name string, client ClientInfo, disconnect func()) (Export, error)
}

// Export is one connection's handle of a volume.
type Export interface {
	// GetInfo may be called on any goroutine, also after Close.
	GetInfo() ExportInfo
	// SubmitRequest starts a request that the server has validated against GetInfo. It must not block.
	// Replies are sent in the order of completion.
	SubmitRequest(request *Request)
	// Close is called once, after the last SubmitRequest. Pending requests must still complete.
	Close()
}
