package reactor

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// NewNotifiedFiber returns a fiber, and an eventfd whose every increment wakes it. Neither is ever released.
func NewNotifiedFiber() (*Fiber, int, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, 0, fmt.Errorf("create an eventfd: %w", err)
	}
	fiber, err := newDescriptorFiber(descriptor)
	return fiber, descriptor, err
}

// newDescriptorFiber returns a fiber that is woken whenever descriptor signals input.
func newDescriptorFiber(descriptor int) (*Fiber, error) {
	r, err := getReactor()
	if err != nil {
		return nil, err
	}
	s := &Socket{reactor: r, descriptor: descriptor, reader: Fiber{reactor: r}}
	if err := r.addSocket(s, unix.EPOLLIN); err != nil {
		return nil, fmt.Errorf("poll descriptor %d: %w", descriptor, err)
	}
	return &s.reader, nil
}
