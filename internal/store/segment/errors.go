package segment

import "errors"

var (
	// ErrCorrupt reports that repeated reads of the index or the metadata returned the same bytes, and
	// that these fail their checksum. It always comes in a *ReadError.
	ErrCorrupt = errors.New("store is corrupt")
	// ErrUnreadable reports that repeated reads failed or disagreed. The data may be intact.
	ErrUnreadable = errors.New("disk is unreadable")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("store is closed")
	// ErrNoSpace accompanies ErrFailed if a caller ignored SpaceFull until the capacity was exhausted.
	ErrNoSpace = errors.New("store capacity is exhausted")
)
