package reactor

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// NewNotifiedFiber returns a fiber, and an eventfd whose every increment wakes it. Neither is ever released.
func NewNotifiedFiber() (*Fiber, int, error) {
	r, err := getReactor()
	if err != nil {
		return nil, 0, err
	}
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err == nil {
		s := &Socket{reactor: r, descriptor: descriptor, reader: Fiber{reactor: r}}
		r.setSocket(descriptor, s)
		if err = r.watchDescriptor(descriptor, unix.EPOLLIN); err == nil {
			return &s.reader, descriptor, nil
		}
	}
	return nil, 0, fmt.Errorf("create an eventfd: %w", err)
}
