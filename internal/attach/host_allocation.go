package attach

import (
	"context"
	"fmt"
)

type hasDataRequest struct {
	Name   string `json:"name"`
	Offset int64  `json:"offset"`
	Length int64  `json:"length"`
}

// HasData reports whether a range of a volume that the host of directory serves has an allocated
// block. The kernel's device cannot tell that.
func HasData(ctx context.Context, directory, name string, offset, length int64) (bool, error) {
	return callHost[bool](ctx, directory, hasDataPath, hasDataRequest{name, offset, length})
}

func (h *Host) hasData(_ context.Context, request hasDataRequest) (bool, error) {
	h.mutex.Lock()
	var proxy *Proxy
	if e := h.entries[request.Name]; e != nil {
		proxy = e.proxy
	}
	h.mutex.Unlock()
	if proxy == nil || proxy.Device == nil {
		return false, fmt.Errorf("%s is not a volume that this host serves", request.Name)
	}
	return proxy.Device.HasData(request.Offset, request.Length)
}
