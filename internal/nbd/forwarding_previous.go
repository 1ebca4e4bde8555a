package nbd

import "sync/atomic"

// Nodes are upgraded before proxies, so a server also accepts the previous version of the forwarding
// option. Such a proxy flags only a client's first write, and resends no skipped request. It sends each
// confirmation twice: as a commandConfirm without a reply, and as an option on a new connection.
const (
	previousForwardingVersion = 2

	optionConfirmation        = 0x45505643 // "EPVC"
	confirmationOptionBytes   = 28         // version(4) connectionKey(8) probeNumber(8) lastWriteNumber(8)
	confirmationOptionVersion = 1
)

type previousForwardingState struct {
	connectionKey      uint64
	answeredProbeCount atomic.Uint64
}

func (h *serverHandshake) handleConfirmation(data []byte) {
	if !h.answerPrivateOption("confirmation", data, confirmationOptionVersion, confirmationOptionBytes) {
		return
	}
	if state, isOpen := h.server.confirmations.Load(byteOrder.Uint64(data[4:])); isOpen {
		state.(*forwardingState).acceptNumberedConfirmation(byteOrder.Uint64(data[12:]), byteOrder.Uint64(data[20:]))
	}
}

// acceptNumberedConfirmation ignores a repeated confirmation, which must not answer a later probe.
func (s *forwardingState) acceptNumberedConfirmation(probeNumber, lastWriteNumber uint64) {
	if s.previous.answeredProbeCount.CompareAndSwap(probeNumber-1, probeNumber) {
		s.acceptConfirmation(confirmation{lastWriteNumber: lastWriteNumber})
	}
}
