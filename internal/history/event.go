// Package history records what clients sent and received, and checks the record against the
// product's promises. It depends on no protocol or storage code: everything that it knows comes
// from NBD replies and from the public API.
//
// A history must contain every write to its volumes while it is recorded. Every time.Duration in
// an event is an offset from Header.StartTime on the recorder's monotonic clock.
package history

import "time"

// Header starts a history.
type Header struct {
	// StartTime relates the history to the faults of other histories.
	StartTime time.Time `json:"start_time"`
	// RunID distinguishes this history's payloads from those of earlier runs.
	RunID uint64 `json:"run_id"`
	// IsIncompressible selects the layout of the payloads.
	IsIncompressible bool `json:"is_incompressible,omitempty"`
}

// Event is one record other than an Operation. Exactly one field is set.
type Event struct {
	Volume      *Volume      `json:"volume,omitempty"`
	Connection  *Connection  `json:"connection,omitempty"`
	Ownership   *Ownership   `json:"ownership,omitempty"`
	Fault       *Fault       `json:"fault,omitempty"`
	Report      *Report      `json:"report,omitempty"`
	LostWrite   *LostWrite   `json:"lost_write,omitempty"`
	Regions     *Regions     `json:"regions,omitempty"`
	ExportProbe *ExportProbe `json:"export_probe,omitempty"`
	Snapshot    *Snapshot    `json:"snapshot,omitempty"`
}

// Volume declares a volume and its state at the start. It precedes every event that names it.
type Volume struct {
	Name string `json:"name"`
	// ID is the API's volume ID. Payloads are derived from it.
	ID string `json:"id"`
	// Group is empty unless the volume is in a consistency group.
	Group         string `json:"group,omitempty"`
	IsSynchronous bool   `json:"is_synchronous,omitempty"`
	// IsReused means that the volume may hold payloads of earlier runs instead of zeros.
	IsReused   bool   `json:"is_reused,omitempty"`
	Epoch      uint64 `json:"epoch"`
	Generation uint64 `json:"generation"`
}

// Connection declares a completed NBD handshake. It precedes the connection's operations.
type Connection struct {
	// ID is unique in the history.
	ID     uint32 `json:"id"`
	Volume string `json:"volume"`
	// Snapshot is empty for the live volume.
	Snapshot string `json:"snapshot,omitempty"`
	// Region is the region of the node that accepted the connection.
	Region     string        `json:"region"`
	Generation uint64        `json:"generation"`
	SizeBytes  uint64        `json:"size_bytes"`
	DialTime   time.Duration `json:"dial_time"`
}

// Ownership is a volume's state as the API reported it between RequestTime and ReplyTime.
type Ownership struct {
	Volume     string `json:"volume"`
	Region     string `json:"region"`
	Epoch      uint64 `json:"epoch"`
	Generation uint64 `json:"generation"`
	// SnapshotAndResizeCount includes those that the generator has not seen.
	SnapshotAndResizeCount uint64 `json:"snapshot_and_resize_count,omitempty"`
	// ServedSizeBytes is 0 unless the API reported that the size is served.
	ServedSizeBytes uint64        `json:"served_size_bytes,omitempty"`
	RequestTime     time.Duration `json:"request_time"`
	ReplyTime       time.Duration `json:"reply_time"`
	// IsModeChanged means that the opposite of Volume.IsSynchronous holds.
	IsModeChanged bool `json:"is_mode_changed,omitempty"`
}

// Fault is an injected failure. It applies to every history that is checked with this one.
type Fault struct {
	Time time.Duration `json:"time"`
	// Region is the region that failed or that contains the failed node. Empty matches any region.
	Region string `json:"region,omitempty"`
}

// Report is a failover report. It may be recorded again when its state changes.
type Report struct {
	Volume                string `json:"volume"`
	OldEpoch              uint64 `json:"old_epoch"`
	NewEpoch              uint64 `json:"new_epoch"`
	OldRegion             string `json:"old_region"`
	NewRegion             string `json:"new_region"`
	LastSurvivingSequence uint64 `json:"last_surviving_sequence"`
	IsLossPossible        bool   `json:"is_loss_possible,omitempty"`
	// IsItemized means that the report is complete and that the history has all its LostWrite events.
	IsItemized bool `json:"is_itemized,omitempty"`
	// IsForced means that an operator voided the loss window and synchronous durability.
	IsForced bool `json:"is_forced,omitempty"`
	// ReplyTime is when the report was received.
	ReplyTime time.Duration `json:"reply_time"`
}

// LostWrite is one item of the report that Volume and NewEpoch identify.
type LostWrite struct {
	Volume   string `json:"volume"`
	NewEpoch uint64 `json:"new_epoch"`
	Epoch    uint64 `json:"epoch"`
	Sequence uint64 `json:"sequence"`
	Offset   uint64 `json:"offset"`
	Length   uint64 `json:"length"`
	IsZero   bool   `json:"is_zero,omitempty"`
	// Checksum is the CRC-32C of the written bytes, or 0 if IsZero.
	Checksum uint32 `json:"checksum,omitempty"`
}

// The region states of the API.
const (
	RegionActive    = "active"
	RegionFailed    = "failed"
	RegionResyncing = "resyncing"
)

// Regions holds each region's state as the API reported it between RequestTime and ReplyTime.
// A history lists these events in order of time.
type Regions struct {
	States      map[string]string `json:"states"`
	RequestTime time.Duration     `json:"request_time"`
	ReplyTime   time.Duration     `json:"reply_time"`
}

// ExportProbe is an attempt to open an outdated export name on the current owner.
type ExportProbe struct {
	Volume     string `json:"volume"`
	Generation uint64 `json:"generation"`
	IsRefused  bool   `json:"is_refused"`
}

// Snapshot declares a ready snapshot. It precedes the connections that open it.
type Snapshot struct {
	Volume    string `json:"volume"`
	Name      string `json:"name"`
	Sequence  uint64 `json:"sequence"`
	SizeBytes uint64 `json:"size_bytes"`
}

// Kind is the command of an Operation.
type Kind uint8

// The kinds of operation. KindZero is a trim or a write-zeroes; both must read as zeros.
const (
	KindRead Kind = iota
	KindWrite
	KindZero
	KindFlush
)

// Outcome is what the client learned about an Operation.
type Outcome uint8

// The outcomes of an operation.
const (
	// OutcomeAcknowledged is a successful reply.
	OutcomeAcknowledged Outcome = iota
	// OutcomeRefused is an error reply.
	OutcomeRefused
	// OutcomeUnknown means that the connection ended before a reply.
	OutcomeUnknown
)

// Operation is one NBD request and its outcome. Offset and Length are multiples of SectorBytes.
type Operation struct {
	ConnectionID uint32
	Kind         Kind
	Outcome      Outcome
	IsFUA        bool
	// SendTime is taken before the request is sent, and CompleteTime after the outcome is known.
	SendTime, CompleteTime time.Duration
	Offset                 uint64
	Length                 uint32
	// WriteID identifies the payload of a KindWrite within its volume. A resent write keeps its ID.
	WriteID Content
	// Epoch and Sequence come from the reply to an acknowledged KindWrite or KindZero.
	Epoch, Sequence uint64
	// Runs is the result of an acknowledged KindRead. It covers Length exactly.
	Runs []Run
}

// Run is a series of consecutive sectors with the same content.
type Run struct {
	Content     Content
	SectorCount uint32
}
