package attach

import (
	"context"
	"fmt"
)

type hasDataRequest struct {
	Name   string `json:"name"`
	Offset int64  `json:"offset"`
	Length int64  `json:"length"`
	// IsUnbounded replaces Length with the rest of the volume.
	IsUnbounded bool `json:"is_unbounded,omitempty"`
}

// HasData reports whether a range of a volume that the host of directory serves has an allocated
// block. The kernel's device cannot tell that. A negative length means the rest of the volume.
func HasData(ctx context.Context, directory, name string, offset, length int64) (bool, error) {
	return callHost[bool](ctx, directory, hasDataPath, hasDataRequest{name, offset, max(0, length), length < 0})
}

func (h *Host) hasData(ctx context.Context, request hasDataRequest) (bool, error) {
	h.mutex.Lock()
	var proxy *Proxy
	if e := h.entries[request.Name]; e != nil {
		proxy = e.proxy
	}
	h.mutex.Unlock()
	if proxy == nil || proxy.Device == nil {
		return false, fmt.Errorf("%s is not a volume that this host serves", request.Name)
	}
	if request.IsUnbounded {
		request.Length = proxy.Device.GetSize() - request.Offset
	}
	// The requests wait for an owner until the attachment ends, and a stop first waits for this handler.
	var hasData bool
	result := make(chan error, 1)
	go func() {
		var err error
		hasData, err = proxy.Device.HasData(request.Offset, request.Length)
		result <- err
	}()
	select {
	case err := <-result:
		return hasData, err
	case <-ctx.Done():
		return false, fmt.Errorf("block status of volume %q: %w", request.Name, ctx.Err())
	}
}
