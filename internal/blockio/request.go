// Package blockio defines the requests to a block volume and their errors. Package nbd carries them
// over a connection, and package replication serves them.
package blockio

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochvol/epochvol/internal/pool"
)

// MaxPayloadBytes is the largest read or write that a volume accepts.
const MaxPayloadBytes = 32 << 20

// MaxExtentCount bounds each list of extents of a request. The client asks again for the remainder.
const MaxExtentCount = 4096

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

// String returns the name of the command.
func (c Command) String() string {
	switch c {
	case CommandRead:
		return "read"
	case CommandWrite:
		return "write"
	case CommandFlush:
		return "flush"
	case CommandTrim:
		return "trim"
	case CommandWriteZeroes:
		return "write-zeroes"
	case CommandBlockStatus:
		return "block-status"
	default:
		return fmt.Sprintf("command-%d", uint16(c))
	}
}

// IsModification reports whether the command changes the export, and so takes a sequence.
func (c Command) IsModification() bool {
	return c == CommandWrite || c == CommandTrim || c == CommandWriteZeroes
}

// Errors that a Request can complete with. Any other error is sent as EIO.
var (
	ErrNoSpace      = errors.New("no space left")           // ENOSPC
	ErrInvalid      = errors.New("invalid request")         // EINVAL
	ErrNotPermitted = errors.New("operation not permitted") // EPERM
	// ErrDisconnected sends no reply and closes the connection: the request's outcome is unknown to the client.
	ErrDisconnected = errors.New("connection closed before the reply")
)

// Errors that a failure to open a volume wraps. The client receives the whole message.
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
	// IsDirty replaces IsZero in a dirty bitmap. It means that the run may differ from the base.
	IsDirty bool
}

// Base is an earlier snapshot of an export's volume.
type Base struct {
	Name                string
	Sequence, SizeBytes uint64
}

// Bitmap is the part of a block status request that asks what has changed since Base.
type Bitmap struct {
	Base Base
	// Extents is the result, like Request.Extents.
	Extents []Extent
}

// Lease is a volume's permission to acknowledge.
type Lease interface {
	// IsValid may be called on any goroutine. A lease that has expired may be renewed.
	IsValid() bool
}

// Request is one command, both in the server and in the client.
type Request struct {
	Command Command
	IsFUA   bool
	// OmitsAllocation means that the server needs only the Bitmaps of a CommandBlockStatus.
	OmitsAllocation bool
	// NeedsOneExtent means that the server uses only the first extent of each result.
	NeedsOneExtent bool
	Offset         uint64
	Length         uint32
	// Data is the payload of a write, which the server allocates, or the result of a read,
	// which the export sets.
	Data []byte
	// Buffer holds Data, or is nil. The request owns one reference. See ExportInfo.PermitsRecycling.
	Buffer *pool.Buffer
	// WriteNumber identifies a write, trim or write-zeroes among the connections of a session, or is 0.
	// The client has the reply to every number below OldestUnanswered. Both need the resend option.
	WriteNumber, OldestUnanswered uint64

	// VolumeID and StartTime are set by the volume that serves the request, for its metrics.
	VolumeID  uint32
	StartTime time.Duration

	// Extents is the result of CommandBlockStatus. It starts at Offset and may end before the request does.
	Extents []Extent
	// Bitmaps is set by the server for CommandBlockStatus, and completed by the export.
	Bitmaps []Bitmap
	// Epoch and Sequence are the result of a write, trim or write-zeroes.
	Epoch, Sequence uint64
	Err             error
	// Lease, unless it is nil, must be valid when the server passes the reply to the socket.
	Lease Lease

	// OnComplete is called exactly once, on any goroutine, and must not block.
	OnComplete func(*Request)
}

// CompleteRequest sets Err and calls OnComplete.
func (r *Request) CompleteRequest(err error) {
	r.Err = err
	r.OnComplete(r)
}
