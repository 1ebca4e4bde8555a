package nbd

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
)

const redialDelay = 250 * time.Millisecond

// temporaryErrors are, beside those of system calls, the results of a handshake with an owner that
// has failed, is being replaced, or does not have the group's record yet.
var temporaryErrors = []error{
	ErrUnavailable, ErrUnknownExport, io.EOF, io.ErrUnexpectedEOF, context.DeadlineExceeded, os.ErrDeadlineExceeded,
}

// AwaitRedial is for an export that a controller lists at the server whose handshake returned err.
// It returns true, after a delay, if that handshake should be repeated, and false if ctx ends or
// no failover can resolve err.
func AwaitRedial(ctx context.Context, err error) bool {
	var errno syscall.Errno
	isTemporary := errors.As(err, &errno) ||
		slices.ContainsFunc(temporaryErrors, func(target error) bool { return errors.Is(err, target) })
	return isTemporary && clock.SleepFor(ctx, redialDelay)
}
