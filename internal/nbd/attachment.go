package nbd

import (
	"fmt"
	"strings"
)

// The private attachment option names the attachment for which a client connects.
const (
	optionAttachment        = 0x45505641 // "EPVA"
	attachmentOptionBytes   = 12         // version(4) attachmentID(8)
	attachmentOptionVersion = 1
)

// The private exclusion option says since when a client without an attachment has used the volume.
const (
	optionExclusion        = 0x45505658 // "EPVX"
	exclusionOptionBytes   = 12         // version(4) minExcludingVersion(8)
	exclusionOptionVersion = 1
)

// These refusals are NBD_REP_ERR_POLICY, so that any client prints them. Their text is a wire
// format: it starts the message.
var (
	// ErrHeld refuses a client because of another client's attachment.
	ErrHeld = fmt.Errorf("%w: in use", ErrExportRefused)
	// ErrFenced refuses a client whose attachment has been removed.
	ErrFenced = fmt.Errorf("%w: this attachment was fenced by a takeover or a release", ErrExportRefused)
)

// classifyRefusal returns the error that the message of an NBD_REP_ERR_POLICY stands for.
func classifyRefusal(message string) error {
	for _, cause := range [...]error{ErrHeld, ErrFenced} {
		if strings.HasPrefix(message, cause.Error()) {
			return cause
		}
	}
	return ErrExportRefused
}

func (h *serverHandshake) handleAttachment(data []byte) {
	if h.answerPrivateOption("attachment", data, attachmentOptionVersion, attachmentOptionBytes) {
		h.client.AttachmentID = byteOrder.Uint64(data[4:])
	}
}

// negotiateAttachment fails at a server that would not fence the connection.
func (h *clientHandshake) negotiateAttachment() error {
	data := byteOrder.AppendUint32(nil, attachmentOptionVersion)
	data = byteOrder.AppendUint64(data, h.options.AttachmentID)
	return h.requireOption("attachment", optionAttachment, data)
}

func (h *serverHandshake) handleExclusion(data []byte) {
	if h.answerPrivateOption("exclusion", data, exclusionOptionVersion, exclusionOptionBytes) {
		h.client.MinExcludingVersion = byteOrder.Uint64(data[4:])
	}
}

func (h *clientHandshake) negotiateExclusion() error {
	data := byteOrder.AppendUint32(nil, exclusionOptionVersion)
	return h.requireOption("exclusion", optionExclusion, byteOrder.AppendUint64(data, h.options.MinExcludingVersion))
}
