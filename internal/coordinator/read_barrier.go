package coordinator

import (
	"fmt"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/eventloop"
)

// ExecuteCommand calls an administration method once the cache has every change that was committed
// before this call. The command therefore sees each earlier one, whichever coordinator executed it.
func ExecuteCommand[Request, Response any](
	c *Coordinator, task *eventloop.Task,
	method func(*Coordinator, *eventloop.Task, Request) (Response, error), request Request,
) (response Response, err error) {
	if err := c.awaitCurrentCache(task); err != nil {
		return response, connect.NewError(connect.CodeUnavailable, err)
	}
	return method(c, task, request)
}

// CheckProgress returns nil if a command could start now.
func (c *Coordinator) CheckProgress(task *eventloop.Task) error { return c.awaitCurrentCache(task) }

// awaitCurrentCache waits until the cache has every change that was committed before the call.
func (c *Coordinator) awaitCurrentCache(task *eventloop.Task) (err error) {
	var revision int64
	task.AwaitCallback(func(wake func()) {
		c.options.ReadRevision(func(result int64, readErr error) {
			revision, err = result, readErr
			wake()
		})
	})
	if err != nil {
		return fmt.Errorf("read the quorum's revision: %w", err)
	}
	return c.awaitRevision(task, revision)
}

func (c *Coordinator) awaitRevision(task *eventloop.Task, revision int64) error {
	if task.WaitUntil(&c.stateChanged, updateTimeout, func() bool { return c.revision >= revision }) {
		return nil
	}
	return fmt.Errorf("revision %d of the quorum did not arrive within %s", revision, updateTimeout)
}
