package flow

import (
	"testing"
	"time"
)

func TestLateMirrorNeverHasASmallerWindow(t *testing.T) {
	l := NewLink()
	l.bytesPerSecond = 100e6
	for _, roundTrip := range []time.Duration{time.Millisecond, 120 * time.Millisecond} {
		late := l.GetWindowBytes(Path{RoundTrip: roundTrip, IsLocal: true, IsShared: true, HasLateMirror: true})
		shared := l.GetWindowBytes(Path{RoundTrip: roundTrip, IsLocal: true, IsShared: true})
		unshared := l.GetWindowBytes(Path{RoundTrip: roundTrip, IsLocal: true})
		if late <= shared || late < unshared {
			t.Errorf("roundTrip=%s: the window is %d bytes, expected more than %d and at least %d", roundTrip, late, shared, unshared)
		}
	}
}
