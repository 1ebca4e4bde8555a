package attach

import (
	"runtime/debug"

	"github.com/epochvol/epochvol/internal/nbd"
)

// newSharedBudget bounds the requests of all proxies to 2/7 of Go's memory limit, as on a node.
func newSharedBudget() *nbd.SharedBudget {
	requestBytes := min(debug.SetMemoryLimit(-1)/7*2, nbd.DefaultMaxRequestBytes)
	return nbd.NewSharedBudget(requestBytes, requestBytes/2)
}
