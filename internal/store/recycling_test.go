package store

import (
	"slices"

	"github.com/epochvol/epochvol/internal/pool"
)

// takeData returns a copy of the result of StartRead, or nil, and releases it.
func takeData(result *pool.Buffer) []byte {
	if result == nil {
		return nil
	}
	defer result.ReleaseBuffer()
	return slices.Clone(result.Data)
}
