package blockio

// FlushPermission tells the holder of an exclusive attachment whether it may answer flushes itself.
// It applies to one connection, and ends with it. journal/host-flushes.md explains the protocol.
type FlushPermission struct {
	// Number counts the connection's permissions from 1. The holder returns it to acknowledge a
	// revocation, once it answers no more flushes.
	Number    uint64
	IsGranted bool
}
