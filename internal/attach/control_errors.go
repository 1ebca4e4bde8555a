package attach

import (
	"errors"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/device"
)

// errorCodeHeader has the code of a failed control request, if errorCodes lists its error.
const errorCodeHeader = "Epochvol-Error-Code"

// The errors of a host that a caller can test with errors.Is. So can it client.ErrHeld and
// device.ErrUnsupported.
var (
	// ErrAlreadyAttached means that the host has an attachment of that name which has not failed.
	ErrAlreadyAttached = errors.New("already attached on this host")
	// ErrNotAttached means that the host has no attachment of that name.
	ErrNotAttached = errors.New("not attached on this host")
	// ErrInUse means that the removal needs RemoveRequest.IsForced.
	ErrInUse = errors.New("in use")
	// ErrChangeInProgress means that the request can be repeated after another one has ended.
	ErrChangeInProgress = errors.New("another command is adding or removing")
	// ErrNotFound means that the cluster has no such volume or snapshot.
	ErrNotFound = errors.New("not found")
)

var errorCodes = []struct {
	code  string
	cause error
}{
	{"already_attached", ErrAlreadyAttached},
	{"not_attached", ErrNotAttached},
	{"in_use", ErrInUse},
	{"change_in_progress", ErrChangeInProgress},
	{"not_found", ErrNotFound},
	{"held", client.ErrHeld},
	{"unsupported", device.ErrUnsupported},
}

// hostError is the error of a control request, at its caller.
type hostError struct{ message, code string }

func (e hostError) Error() string { return e.message }

func (e hostError) Unwrap() error {
	for _, listed := range errorCodes {
		if listed.code == e.code {
			return listed.cause
		}
	}
	return nil
}

func getErrorCode(err error) string {
	if connect.CodeOf(err) == connect.CodeNotFound {
		err = ErrNotFound
	}
	for _, listed := range errorCodes {
		if errors.Is(err, listed.cause) {
			return listed.code
		}
	}
	return ""
}
