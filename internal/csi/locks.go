package csi

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// volumeLocks serializes the calls for each volume name. The zero value is ready for use.
type volumeLocks struct {
	// holders has a channel for each locked name, which is closed by the unlock.
	holders sync.Map
}

// lockVolume returns an error with codes.Aborted if ctx ends before the lock is free.
func (l *volumeLocks) lockVolume(ctx context.Context, name string) (unlockVolume func(), _ error) {
	unlocked := make(chan struct{})
	for {
		holder, isHeld := l.holders.LoadOrStore(name, unlocked)
		if !isHeld {
			return func() {
				l.holders.Delete(name)
				close(unlocked)
			}, nil
		}
		select {
		case <-holder.(chan struct{}):
		case <-ctx.Done():
			return nil, status.Errorf(codes.Aborted, "an earlier call for volume %s is still in progress", name)
		}
	}
}
