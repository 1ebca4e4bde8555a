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

// tryLockVolume returns unlockVolume if the lock was free, and otherwise a channel that its unlock closes.
func (l *volumeLocks) tryLockVolume(name string) (unlockVolume func(), holder <-chan struct{}) {
	unlocked := make(chan struct{})
	if existing, isHeld := l.holders.LoadOrStore(name, unlocked); isHeld {
		return nil, existing.(chan struct{})
	}
	return func() {
		l.holders.Delete(name)
		close(unlocked)
	}, nil
}

// lockVolume returns an error with codes.Aborted if ctx ends before the lock is free.
func (l *volumeLocks) lockVolume(ctx context.Context, name string) (unlockVolume func(), _ error) {
	for {
		unlockVolume, holder := l.tryLockVolume(name)
		if unlockVolume != nil {
			return unlockVolume, nil
		}
		select {
		case <-holder:
		case <-ctx.Done():
			return nil, status.Errorf(codes.Aborted, "an earlier call for volume %s is still in progress", name)
		}
	}
}
