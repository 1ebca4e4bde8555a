package nbdtest

import (
	"context"
	"sync/atomic"

	"github.com/epochvol/epochvol/internal/nbd"
)

// DelegatingBackend lets a test send flush permissions, and counts the flushes that reach it.
type DelegatingBackend struct {
	nbd.Backend
	// Watchers receives the argument of each WatchFlushPermission.
	Watchers chan func(nbd.FlushPermission)
	// ReturnedNumbers receives the argument of each ReturnFlushPermission.
	ReturnedNumbers chan uint64
	FlushCount      atomic.Int64
}

// NewDelegatingBackend serves the exports of backend.
func NewDelegatingBackend(backend nbd.Backend) *DelegatingBackend {
	const capacity = 16
	return &DelegatingBackend{
		Backend:         backend,
		Watchers:        make(chan func(nbd.FlushPermission), capacity),
		ReturnedNumbers: make(chan uint64, capacity),
	}
}

// OpenExport implements nbd.Backend.
func (b *DelegatingBackend) OpenExport(
	ctx context.Context, name string, client nbd.ClientInfo, disconnect func(),
) (nbd.Export, error) {
	opened, err := b.Backend.OpenExport(ctx, name, client, disconnect)
	return delegatingExport{opened, b}, err
}

type delegatingExport struct {
	nbd.Export
	backend *DelegatingBackend
}

func (e delegatingExport) WatchFlushPermission(notify func(nbd.FlushPermission)) {
	e.backend.Watchers <- notify
}

func (e delegatingExport) ReturnFlushPermission(number uint64) { e.backend.ReturnedNumbers <- number }

func (e delegatingExport) SubmitRequest(request *nbd.Request) {
	if request.Command == nbd.CommandFlush {
		e.backend.FlushCount.Add(1)
	}
	e.Export.SubmitRequest(request)
}
