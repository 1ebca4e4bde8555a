package nbd

import (
	"context"
	"crypto/x509"
	"errors"

	"github.com/epochvol/epochvol/internal/pool"
)

// MaxPayloadBytes is the largest read or write that the server accepts.
const MaxPayloadBytes = 32 << 20

// Command is the operation of a Request.
type Command uint16

// The values are those of the NBD protocol.
const (
	CommandRead        Command = 0
	CommandWrite       Command = 1
	CommandFlush       Command = 3
	CommandTrim        Command = 4
	CommandWriteZeroes Command = 6
	CommandBlockStatus Command = 7
)

// Errors that a Request can complete with. Any other error is sent as EIO.
var (
	ErrNoSpace      = errors.New("no space left")           // ENOSPC
	ErrInvalid      = errors.New("invalid request")         // EINVAL
	ErrNotPermitted = errors.New("operation not permitted") // EPERM
	// ErrDisconnected sends no reply and closes the connection: the request's outcome is unknown to the client.
	ErrDisconnected = errors.New("connection closed before the reply")
)

// Errors that Backend.OpenExport wraps. The client receives the whole message.
var (
	ErrUnknownExport = errors.New("unknown export")     // NBD_REP_ERR_UNKNOWN
	ErrExportRefused = errors.New("export refused")     // NBD_REP_ERR_POLICY
	ErrUnavailable   = errors.New("export unavailable") // NBD_REP_ERR_SHUTDOWN
	// ErrOutcomeUnknown means that the server cannot tell which of the writes that the client
	// would resend have taken effect.
	ErrOutcomeUnknown = errors.New("the outcome of the unanswered writes is unknown")
)

// Extent is one run of a block status reply.
type Extent struct {
	LengthBytes uint64
	// IsZero means that the run is unallocated and reads as zeros.
	IsZero bool
}

// Request is one command, both in the server and in the client.
type Request struct {
	Command Command
	IsFUA   bool
	Offset  uint64
	Length  uint32
	// Data is the payload of a write, which the server allocates, or the result of a read,
	// which the export sets.
	Data []byte
	// Buffer holds Data, or is nil. The request owns one reference. See ExportInfo.PermitsRecycling.
	Buffer *pool.Buffer
	// WriteNumber identifies a write, trim or write-zeroes among the connections of a session, or is 0.
	// The client has the reply to every number below OldestUnanswered. Both need the resend option.
	WriteNumber, OldestUnanswered uint64

	// Extents is the result of CommandBlockStatus. It starts at Offset and may end before the request does.
	Extents []Extent
	// Epoch and Sequence are the result of a write, trim or write-zeroes.
	Epoch, Sequence uint64
	Err             error

	// OnComplete is called exactly once, on any goroutine, and must not block.
	OnComplete func(*Request)
}

// CompleteRequest sets Err and calls OnComplete.
func (r *Request) CompleteRequest(err error) {
	r.Err = err
	r.OnComplete(r)
}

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
}

// ExportInfo describes an export to a client.
type ExportInfo struct {
	SizeBytes  uint64
	IsReadOnly bool
	// PermitsRecycling is the export's promise to the server that it does not use a Request after
	// completing it, nor its Data without a reference to its Buffer. Clients do not receive it.
	PermitsRecycling bool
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
	GetInfo() ExportInfo
	// SubmitRequest starts a request that the server has validated against GetInfo. It must not block.
	// Replies are sent in the order of completion.
	SubmitRequest(request *Request)
	// Close is called once, after the last SubmitRequest. Pending requests must still complete.
	Close()
}
